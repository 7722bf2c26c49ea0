# What a lone acquire costs the processor

A lone acquire needs two round trips, or 1.3 ms on the usual arrays. On real processes it took 5 ms even with 5 hosts, so the table was not the only cost.
These runs had 10 hosts and 100 acquires a second, on a machine that was three times oversubscribed. Old and new ran alternately.

| Change | Gain | Kept |
| --- | --- | --- |
| List `/dev` before a grant only if some device has a medium and is not mounted | That was an eighth of the daemon's samples, with 113 empty loop devices. A host with unmounted LUNs gains nothing. | Yes |
| Send one turn's NBD requests in one packet | Not timed alone. With the first, the p50 fell from 5.4, 4.6 and 5.7 ms to 4.1, 3.6 and 4.1, and system time by a quarter. | Yes |
| Test a waiter's condition in the scheduler, and keep its list and timer nodes | 2 to 8% of the simulator's time on lone acquires, and nothing on seeds | No |

The guess behind the last was that each signal wakes dozens of coroutines in vain. It does, but the profile is flat: no function has over 2%.
