# A wait is kept under any load

## The problem

A request finished its last attempt for as long as the disks answered, so under overload a wait of 5 s took up to 114 s ([K619](bugs/K619.md)). Only the blocking client had a limit of its own.

## When a call gives up

| Option | Verdict |
| --- | --- |
| As the wait ends | No. A wait of 1 s would lose a free lease that no wait wins. An image takes up to three ballots in a row, and each takes 3 s on a host that lacks a disk. |
| 25 s after the wait, for all | It keeps C7, but no caller who asks for 5 s means 30. |
| 4 s after the wait, which counts as 10 s at least. With no wait, after 25 s. | Chosen. A call with no wait names no time, and on arrays of 1 s one attempt takes over 14 s. |

A call for all or none, or for an image, is many requests. Two ways to bound it were weighed:

- Each step has its own limit, and the call cancels them at its end. But most steps have no wait, so on very slow disks a call with a long wait would give up each at 25 s, give back what it had, and never win.
- The steps share the call's time, as `AcquireRequest::gives_up_at`. This was built. Each refusal then also has the reason that its step knows.

A request that is writing a lost lease's receipt goes on for up to 27 s after its wait, as before. If it gave up, the lease could leave the list with no grant.

## Giving up made the overload worse

24 simulated hosts asked for 120 leases a second for a minute, with the cache, on arrays of 750 IOPS. Every waiting request claimed, a round took longer than they had, and their claims were withdrawn again.

| Claims that a host may have under way | Granted of 7,201 | p50 in the third 10 s after the burst |
| --- | --: | --: |
| Any number | 552 | 0.45 s |
| 4 at a delay of 1 s, and at least 2 | 1,762 | 1.08 s |
| 2 at 1 s, and at least 2 | 2,592 | 0.34 s |
| 1 at 1 s, and at least 1 | 2,376 | 0.13 s |

The third is `ClaimLimit`. Those with the most time left go first, so a backlog of old requests costs no I/O. A batch is never split, and a takeover or a handover does not wait.

The table needs no such limit, as one write and one read serve all of a host's claims. At 1,200 a second on 400 IOPS it granted 243 a second.
