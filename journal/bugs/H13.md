# H13. Each ballot waits a second for a hung array that alone has a dead host's area

- **Status:** open
- **Rank:** 4
- **Test:** `StalledDisks.AreNotAwaitedByEveryBallot` in `tools/sim/open_bugs/stalled_disks_test.cc`
- **Found by:** the seeds
- **Known issue:** If a hung array has the only good copy of a dead host's list of leases, each acquire or handover of one of those takes 1 s longer. Restore that array.

## How it showed

Seed 13248 had a late handover during the trial for [N1](N1.md). In the story, which needs no trial, a second acquire takes 1.004 s.

## Cause

By reading: a majority read that finds no good copy waits 1 s for every disk that it has asked, however long that disk has been silent.

## Attempts

None. A read of all the disks already passes over a silent one, and the same is worth trying here.

## Cost

None so far.
