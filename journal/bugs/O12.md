# O12. On overloaded arrays with fair queues, a failover can take 90 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `FairArrays.LetNoOverloadDelayAFailover` in `tools/sim/stories/storms_test.cc`
- **Found by:** the seeds

## How it showed

The story of `OverloadedStorm.OtherAcquiresGiveWayToIt`, with fair queues: 100 simulated hosts, arrays of 625 requests a second, and 200 new
acquires a second. Every peer waits for a dead host's 20 leases, which must move in 55 s. That test has seed 1, and passes.

At `c5a032e` it was run on seeds 1 to 16, with the load kept up until all 20 had moved. Eight took 50 to 53 s, and seed 15 took 56 s.
Seeds 4, 7, 8, 9, 12, 13 and 14 had moved none by 55 s, and took 76 to 92 s. No host was reset.

## Cause

A fair array takes one of a check's 257 probes in each turn, so the check is as slow as there are busy hosts. Up to ten hosts gave the verdict, and each checked
to the end, even when another had passed. The winners' hurry carried their hundred other ballots. After 6 s the winners withdrew for the slow drain, and
2,000 losers' bids then raced again, urgently, which slowed the check further.

## Fix

- A winner keeps its claim for as long as the fleet gives way to its check.
- A check for a verdict stops once the board shows another host's. That one began after the verdict too, and a grant has always relied on it, so no write can land later than before.
- Ordinary ballots withdraw ([N3](N3.md)), and their queued reads are dropped.
- On crowded disks, watchers spread their verdicts over 2.4 s and not 1 s, and look at the board once more before they give one. That only delays a verdict.

A workload like the story's took 48.5 to 86 s on eight seeds under `fair`, and 55 and over 94 s on two under `two-lane`. On four seeds of each it now takes 48.9 to 50.4 s, but for one of 57.0 s.

## Cost

On crowded disks a verdict is about 0.4 s later, and a waiter stands in for the watchers 2 to 6 s later. A ballot's read of the table counts as stuck after 122 s there, not 52 s.
