# Passing over a far or silent array

A ballot waited for every disk that kept up, so that two hosts share two disks and one that lies hides nothing ([P1](bugs/P1.md)). An array 40 ms away made each acquire
take 80 ms, and one that paused cost each host up to 1.5 s. One that took over 50 ms was passed over with no regard for the peers ([T5](bugs/T5.md)).

A host may skip a disk if every peer uses all the others. Promise S15 allows 6 s to learn that one no longer does. The question was how 800 hosts learn that.

| Option | Why not |
| --- | --- |
| Each host reads every pulse | 640 MiB for each round of 800 hosts, on paper. |
| A flag in the record, which ballots read anyway | The rollback takes the flag with the claim, and ballots will stop reading records. |
| Lookouts pass on what their block says, in their own pulses | No new request, but two samples of up to 12 s each. |
| A host that lacks a disk posts that | Any late write of the marks hides it, which then fails unsafe. |
| **One host surveys the pulses, and posts the date.** Kept. | A hidden post only costs time. Nothing is read or written while no disk lags. |

Leave lasts 3 s from the survey's read, and a pulse tells of a lost disk within 2 s. While an array is far, each host reads one more sector every 2 s. Leave now counts only once it is [ripe](ripening.md#ending-the-wait), 3 s later,
and a disk that stays silent goes on needing it.

| Simulated | Before | After |
| --- | --- | --- |
| 200 hosts, one array 40 ms away: p50, p99 | 80 ms | 1.3, 1.4 ms |

## What the first version missed

- **A joiner has not been surveyed.** If it lacks a disk beside a far one, it holds its claims for 3 s.
- **Nor has a host that was just moved to snapshots of the near disks,** as its pulses now reach only the far one. So beside a far disk, a host whose connections are new holds its claims for 5 s, unless
  the headers name their LUNs. By then the survey has found it renewing elsewhere.
- That wait first depended on which disks the marks named. The host's own survey then changed those, and ended the wait while its peers still had leave.
- **A late host's last word was believed,** so that a death would not slow the fleet. But a frozen host can lose a disk, wake, and be granted before it says so: [Y3](bugs/Y3.md).
- **A host's own timing said which disks it had lost, and whether one was far.** A freeze spoils both: [R951](bugs/R951.md), [R270](bugs/R270.md).

## Costs

Those two waits. And while any host is late, as a dead one is until its verdict, or lacks a second disk, or finds another one far, all wait for the slow one, even if it takes a second.
With renewals over 1 s apart, a pulse tells too late, so only a disk that has taken over 50 ms for a whole interval is passed over.
