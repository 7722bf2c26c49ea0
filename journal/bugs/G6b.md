# G6b. Two hosts share only a disk that loses writes, or one has nothing but snapshots

- **Status:** open
- **Rank:** 2
- **Test:** `LyingDisks.AGrantOutlivesARollbackOfTheOnlySharedDisk`, `LyingDisks.AHolderOutlivesASplitOfTheOnlySharedDisk`, `LyingDisks.AHostWithNothingButSnapshotsGrantsNothing` in `tools/sim/open_bugs/lying_disks_test.cc`
- **Found by:** the review of release 0.2.0
- **Known issue:** A lease can be granted twice if a disk loses acknowledged writes with no connection broken while it is the only one that two hosts share, or if two hosts share no disk because one is shown snapshots of files, NBD exports, or LUNs that no `tenure maintain` or `tenure format` of this release has named. Take a LUN's target offline to restore it, mend lost paths promptly, and map no snapshot of Tenure's LUNs.

## How it showed

In the simulator, a holder reaches disks A and B, and a rival A and C. A is put back to a moment before the grant, with no connection broken, and the rival is granted the lease too.
So is a host that is shown snapshots of all three disks.

## Cause

Two majorities need share only one disk, and here that disk does not keep what it acknowledged. A snapshot has the right header, and nothing else that a host can read from it tells it from its LUN.

Ballots and verdicts use every disk that answers ([P1](P1.md)), the outages that multipath hides are seen ([W2](W2.md)), and a host that has seen a split stops counting its snapshots ([T50](T50.md)).
A snapshot of a LUN with a WWID is refused ([H20](H20.md)), and a verdict is left to a peer that hears more ([H21](H21.md)). That leaves only hosts that share no honest disk.

## Why it is hard

A host acts only on what it reads, on its clock and on chance. So for each case it is enough to give a second run, with no lying disk, in which the host reads the same and must act.

**Nothing but snapshots.** In the first run, R's connections break at time `t` and lead to copies from then on. In the second, the arrays restart at `t` and every other host loses power.
R reads the same in both for ever: its own writes, and peers that stopped at `t`. In the second it must take the dead hosts' leases within about a minute, and keep its own. So it does in the first, where
their holders run. Its peers cannot help, as they read what they would if R had died. The same holds if R has a real third disk and cannot reach it, which in the second run is a dead array.
And it holds from the other side for a peer that lacks the one real disk of a host on two snapshots, if no third host runs: it reads what it would if that host and that array were dead.

**A disk that keeps dropping one host's writes.** H reaches A and B, and R reaches A and C. A shows H its own writes, and shows R none. R reads what it would if H had died and B were down, where it must
take over. H reads what it would if R had died and C were down, where it must not be reset.

**One rollback.** H is granted on A and B, A goes back to just before that, and R asks at once. Until H next writes, R reads what it would if H had never asked and B had just died. There, any majority is
promised to be enough, and a free lease is granted without a wait. So R grants it in both runs. Only waiting for every peer's next write could tell them apart, before every grant, whenever one array is down.
That is 10 s, or a fence time after each death, and a guest's start waits 6 s. The loss of one array would then stop guests from starting, which is the failure that three arrays are there to prevent.

## Attempts

The first case has no fix on files and NBD. For the others, these runs show only that a fix must cost availability. Both were built, passed their stories, and were not kept.

**Waiting for peers.** Before its read, a ballot waited for two more pulses of each peer with which it shares one disk, and for the record that they name. Each such grant then took 10 to 20 s,
where a guest's start waits 6 s, and none came while that peer could not renew there. Of 814 stories 12 failed, such as `HotLease.EveryWaiterHasItsTurnWhenHostsReachDifferentMajorities`.
It was also no whole fix. If both hosts lose their paths just before the grant, each still believes that the other has every disk. To close that, every grant in the fleet would have to stop for two renewals whenever an array is lost.

**No verdict from one shared disk.** A host that lacks B loses its majority when A dies, and its last pulse names A and C. Every judge then shares only C with it, so none of its leases moves until A returns or is declared gone.
Nor can a blind host join, if it needs that verdict. Two stories failed, and 4 of 600 seeds. The part that leaves a verdict to a better placed peer is kept, as H21.

Left to try: hosts that share one disk could renew much more often, so that the wait fits into a guest's start. And a ballot could wait for a slow disk, where passing it over would leave one disk shared with some peer.

## Cost

None.
