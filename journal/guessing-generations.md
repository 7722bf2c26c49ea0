# How an idle host guesses a generation

A low guess costs a write and a roll call. An idle host of a large cluster reads the table seldom,
so a plain counter is far behind. `GenerationClock` also ticks once a microsecond. Both were measured in
the simulator on `2ad22ca`, with 800 hosts and 1,000 acquires a second.

| Host | Clock: low guesses, p50 | Counter: low guesses, p50 |
| --- | --- | --- |
| Busy | 3 of 19,882, 2.3 ms | 98%, 4.3 ms |
| Idle | 4 of 20, 2.2 ms | 20 of 20, 4.1 ms |
| Idle, its clock 0.1% behind the fastest | 17 of 20, 4.2 ms | 20 of 20, 4.0 ms |
| 20 ms from the disks | 40 of 40, 84 ms | 40 of 40, 84 ms |

At 100 acquires a second the clock was low for 0.1% of busy hosts' guesses, no idle host's, and 15 of 20 with
the slow clock. The counter was low 99% of the time: 3.2 ms against 1.9 ms. The clock stays. At its
worst it is a counter.

## A low guess cost 200 ms

The first runs showed 203 ms for every low guess, where one write was expected. The third disk's late
acknowledgement restarted the roll call, and a ping made while a probe was under way waited for the
next regular probe. Now an earlier roll call still counts, and such a ping follows at once. That
took the host with the slow clock from 203 ms to 3.1 ms, and the p99 of 250 acquires a second at 2,000
hosts from 206 ms to 8 ms. The table is from after this fix.
