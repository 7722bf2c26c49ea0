# G6b. Two hosts share only a disk that loses writes, or one has nothing but snapshots

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `LyingDisks.AHolderOutlivesASplitOfTheOnlySharedDisk`, `LyingDisks.AHostWithNothingButSnapshotsGrantsNothing` in `tools/sim/open_bugs/lying_disks_test.cc`
- **Found by:** the review of release 0.2.0
- **Known issue:** A lease can be granted twice if a disk keeps losing acknowledged writes with no connection broken while it is the only one that two hosts share, or if a host is shown copies of the disks that have the same WWIDs, or none. So never let hosts reach an older copy of a lock disk under its own identity, except by restoring it with its target offline.

## How it showed

In the simulator, a holder reaches disks A and B, and a rival A and C. A is put back to a moment before the grant, with no connection broken, and the rival is granted the lease too.
So is a host that is shown snapshots of all three disks.

## Cause

Two majorities need share only one disk, and here that disk does not keep what it acknowledged. A snapshot has the right header, and nothing else that a host can read from it tells it from its LUN.

Ballots and verdicts use every disk that answers ([P1](P1.md)), the outages that multipath hides are seen ([W2](W2.md)), and a host that has seen a split stops counting its snapshots ([T50](T50.md)).
A snapshot of a LUN with a WWID is refused ([H20](H20.md)), and so is a disk with none, unless the cluster was made with `--allow-no-wwid`. A verdict is left to any peer that hears more ([H21](H21.md), [H59](H59.md)).
Each host reads back its pulses and its claims, so a holder that runs finds a lost claim within 1 s, and writes it again. That leaves only hosts that share no honest disk.

## Why no fix exists

A host acts only on what it reads, on its clock and on chance. So for each case it is enough to give a second run, with no lying disk, in which the rival R reads the same and a promise says that it must act.
`tools/sim/stories/honest_twins_test.cc` has those runs.

**Nothing but snapshots.** In the first run, R's connections break at time `t` and lead to copies from then on. In the second, the arrays restart at `t` and every other host loses power.
R reads the same in both for ever: its own writes, and peers that stopped at `t`. In the second it must take the dead hosts' leases within about a minute, and keep its own. So it does in the first, where
their holders run. Its peers cannot help, as they read what they would if R had died. The same holds if R has a real third disk and cannot reach it, which in the second run is a dead array.
And it holds from the other side for a peer that lacks the one real disk of a host on two snapshots, if no third host runs: it reads what it would if that host and that array were dead.

**A disk that keeps dropping one host's writes.** H reaches A and B, and R reaches A and C. A shows H its own writes, and shows R none. R reads what it would if H had died and B were down, where it must
take over (F5). H reads what it would if R had died and C were down, where it must not be reset (R4).

**One rollback.** H is granted on A and B, A goes back to just before that, and R asks at once. Until H next writes, R reads what it would if H had never asked and B had just died. There a free lease must be granted
within 100 ms (A9). H may be hung for 10 s and keep its lease (R3), so no rate of pulses brings its next write within that time. R therefore granted the lease in both runs, until A9 was given up for this.

## Attempts

Two were built when renewals were 10 s apart, passed their stories, and were not kept.

**Waiting for peers.** Before its read, a ballot waited for two more pulses of each peer with which it shares one disk, and for the record that they name. Each such grant then took two renewal intervals,
and none came while that peer could not renew there. Of 814 stories 12 failed, such as `HotLease.EveryWaiterHasItsTurnWhenHostsReachDifferentMajorities`.
It was also no whole fix. If both hosts lose their paths just before the grant, each still believes that the other has every disk.

**No verdict from one shared disk.** A host that lacks B loses its majority when A dies, and its last pulse names A and C. Every judge then shares only C with it, so none of its leases moves until A returns or is declared gone.
Nor can a blind host join, if it needs that verdict. Two stories failed, and 4 of 600 seeds. The part that leaves a verdict to a better placed peer is kept, as H21.

## Checked

A language model that wrote none of this compared what the rival reads in each story and in its twin, and found no sector or time that differs. Each twin's grant is a promise, so the argument holds.
Outside it, the reader tried a holder that loses its last honest disk while a witness speaks for it. The verdict came up to 0.9 s early, which is [Q4](Q4.md) and is fixed.
A lost claim is found within 1 s only on quick disks. On slow ones that takes up to 10 s, which the twin with a hung holder covers.

A reader who wrote none of this checked it against the brief alone. The first two cases stand: the brief wants a dead host's leases moved, and a live one kept, while one disk is down. The third rests on A9's 100 ms, which is only the manual's, and the attempt waited in too few cases. It was opened again as [R524](R524.md), and is fixed.

## Cost

None.
