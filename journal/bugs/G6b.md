# G6b. Two hosts share only a disk that loses writes, or one has nothing but snapshots

- **Status:** open
- **Rank:** 2
- **Test:** `LyingDisks.AGrantOutlivesARollbackOfTheOnlySharedDisk`, `LyingDisks.AHostWithNothingButSnapshotsGrantsNothing` in `tools/sim/open_bugs/lying_disks_test.cc`
- **Found by:** the review of release 0.2.0
- **Known issue:** A lease can be granted twice if a disk loses acknowledged writes with no connection broken while it is the only one that two hosts share, or if a host is shown snapshots of every disk. Take a LUN's target offline to restore it, mend lost paths promptly, and map no snapshot of Tenure's LUNs.

## How it showed

In the simulator, a holder reaches disks A and B, and a rival A and C. A is put back to a moment before the grant, with no connection broken, and the rival is granted the lease too.
So is a host that is shown snapshots of all three disks.

## Cause

Two majorities need share only one disk, and here that disk does not keep what it acknowledged. A snapshot has the right header, and nothing else tells it from its LUN.

## Attempts

Ballots and verdicts now use every disk that answers ([P1](P1.md)), and the outages that multipath hides are seen ([W2](W2.md)). That leaves only hosts that share no honest disk.

**If A keeps dropping the holder's writes, no fix is possible on three disks.** The rival reads just what it would if the holder had died before it asked, and B were down. There it must grant, or one lost array would stop the cluster.
A host on snapshots of every disk likewise reads what it would after a power loss at that moment, and must go on then.

Two narrower cases have a fix that has not been tried:

- **One rollback.** While a host lacks a disk, each grant could wait for every live peer's next renewal, which would name the lost record. Every acquire would then take 10 s or more while one array is down, and a guest's start waits 6 s.
- **Snapshots with a WWID of their own.** The header could keep each LUN's WWID. That changes the format, and does nothing for files, NBD, or a snapshot that keeps its WWID.

## Cost

None so far.
