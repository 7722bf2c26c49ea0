# What a lone acquire costs the processor

A lone acquire needs two round trips, or 1.3 ms on the usual arrays. On real processes it took 5 ms even with 5 hosts, so the table was not the only cost.
These runs had 10 hosts and 100 acquires a second, on a machine that was three times oversubscribed. Old and new ran alternately.

| Change | Gain | Kept |
| --- | --- | --- |
| List `/dev` before a grant only if some device has a medium and is not mounted | That was an eighth of the daemon's samples, with 113 empty loop devices. A host with unmounted LUNs gains nothing. | Yes |
| Send one turn's NBD requests in one packet | Not timed alone. With the first, the p50 fell from 5.4, 4.6 and 5.7 ms to 4.1, 3.6 and 4.1, and system time by a quarter. | Yes |
| Test a waiter's condition in the scheduler, and keep its list and timer nodes | 2 to 8% of the simulator's time on lone acquires, and nothing on seeds | No |

The guess behind the last was that each signal wakes dozens of coroutines in vain. It does, but the profile is flat: no function has over 2%.

## With a table for 800 hosts

At 800 real hosts a lone acquire took 9.8 ms, and a handover's p99 was 30 ms. Release 0.3.0 had 7.5 and 25.
Traces of system calls showed why. Since [O3](bugs/O3.md) the table comes in three parts. They were joined in fresh memory, and the pool kept two of the nine.
So each ballot mapped 3 MiB, which is about 760 page faults.

### The roofline

The table is 1,135 sectors, or 568 KiB from each of three disks. A round trip to the slowest of three is 0.65 ms.

| | Round trips | With no time to compute (simulated, p50) | Target |
| --- | --- | --- | --- |
| Lone acquire | 4: the claim, and three parts of the table | 2.56 ms | 2.5 ms |
| Handover | 7: those, the giver's entry, the write of what it takes, and its roll call | 4.5 ms, and 7.0 at p99 beside pollers | 10 ms at p99 |

Real processes add about 0.25 ms to each round trip, 0.5 ms to take the table in, and up to 1 ms to look at mounts before a grant.
Those are from traces on a busy machine, and suggest 5 ms and 8 ms at the median. **So the first target is out of the table's reach, and the second very likely is.**
A host with unmounted block devices also lists `/dev` twice and starts two helpers for each grant.

### Changes

Twenty real hosts with 150 leases each ran on disks formatted for 800, so most records were empty. The four builds ran side by side, three times.
The machine was eight times oversubscribed: compare the rows with each other, and with no other figure. Its idle loop devices were hidden. Each row adds to the one before.

| Change | Lone acquire, p50, ms | Handover, p50, ms | What it gains by itself |
| --- | --- | --- | --- |
| Before (`462efb08`) | 12.0; 11.7; 12.8 | 40.5; 27.9; 26.5 | |
| Copy each part into a buffer that is kept | 9.7; 8.5; 8.6 | 37.6; 27.3; 19.1 | A quarter of the wait. A median of 4 page faults is left. A daemon keeps 1.4 MiB more. |
| Test one copy where the disks agree, and parse mounts with one stream | 9.2; 8.2; 8.1 | 29.9; 26.6; 21.5 | 0.4 ms for the two, which were not timed apart |
| A presenter looks again for 20 ms before it withdraws | 8.5; 9.7; 8.2 | 26.2; 24.0; 18.1 | Simulated at 800 hosts, the `handover` row's p99 falls from 9.6 to 7.0 ms. Real tails were lost in the noise. |

The last is for two races. A giver needs 4 to 6 ms to look for its holder's writes, and to write its will and the offer. And a poller's claim may be older than the presenter's.
Either cost a whole second ballot, and a quicker receiver meets the first more often.

### Other targets

| | Target | Simulated | 20 real hosts, busy machine, first change only |
| --- | --- | --- | --- |
| Acquires from 2 s after an array falls silent, p99 | 20 ms | 2.7 ms | 19.7 ms |
| Handovers then, p99 | 20 ms | 5.0 ms at 100 hosts | |
| Acquires with an array 40 ms away, p50 | 5 ms | 2.5 ms | 7.3 ms, against 8.2 with none away |
| Handovers then, p50 | 5 ms | 3.3 ms at 100 hosts | |
| A batch of 150, with the table, p50 | 30 ms | 6.2 ms | 33 ms, with a flat profile |

So a far or silent array adds nothing once it has been passed over, and these miss only by what a healthy ballot costs. The tail with a far array was not traced: 800 real hosts had a p99 of 205 ms before these changes.

`tenure run` walks `/proc` twice between exit and release: for the holder's descendants, and for network namespaces with unsent bytes. That is about 25 µs for each process on the machine,
and a lab of 800 hosts has 2,400. The first walk also began with a pause of 5 ms, which now follows a walk instead. With few processes in sight, the median fell from 28 and 22 ms to 24 and 17.
The target of 10 ms needs at least both walks to go, and each guards against a second writer.

### Not built

| Option | Gain on paper | Why not |
| --- | --- | --- |
| Ask for the rest of the table at once if its first part came quickly | One round trip of four | A fair array that narrows between the two makes the pulse wait 35 s, which is O3 again. |
| Read the table in halves of the window, so that copying overlaps the latency | 0.3 ms | Twice the requests |
| Keep the parts, and join nothing | 0.3 ms | Every reader of sectors would change. |
| Leave out the 267 IDs that were never used | A quarter of the bytes | It is still three parts, and needs a gate. |
