# F201. One silent rollback gives a host ID to two hosts

- **Status:** open
- **Rank:** 3
- **Test:** `JoinerRollbacks.GiveNoIdToTwoHosts` in `tools/sim/open_bugs/joiner_rollbacks_test.cc`
- **Found by:** writing the proof
- **Known issue:** Two hosts that join in the same second can get one host ID, if the only disk that they share goes back just then with no connection broken. That disk then stays `stale` until you reboot one of them. No run has given them the same lease. Mend lost paths promptly, so that any two hosts share two disks.

## How it showed

In the simulator, H wins an ID on A and B, and joins. A goes back a few milliseconds, to before that claim. R claims the same ID on A and C 0.1 s later, and joins too.

## Cause

A claim of a lease on a bare majority [ripens](R524.md), and a claim of an ID does not.

## What follows

Each host has its own salt, so each takes the other for [another incarnation](../../docs/dev/safety.md#incarnations). With the simulator's checks of IDs turned off, 68 runs reached that state, and none granted a lease twice.
While both ran, one found its pulses overwritten and marked A stale, and neither was granted anything. While one was frozen, the other was granted the lease, and the first was refused it when it woke. That is evidence, and no proof.

## Attempts

[A patch](../results/ids-ripen.patch) has a claimant that won on a bare majority wait for the time to ripen, and read its nonce and the marks again. The story then passes.
But each join beside a lost array takes 3 s longer, on top of the 3 s of its first grant, which promise A2 does not allow. In about two fifths of the stories, three failed:

| Story | With the patch |
| --- | --- |
| `EarlyRepairs.WaitForNoProbation` | A repair from a host that has just started takes 12 s, and must take under 10. |
| `BootingHost.JoinsALargeClusterSoonWhileAnArrayIsDown` | Not every host joins in its 7 s. |
| `CertainFences.ResetNoBootThatJoinedWhileTheyWaitedForADrain` | It no longer reaches the case that it is for. |

A second attempt ran all but the slowest stories, and 29 failed. The patch now also gives a claim time to ripen under the shortest timers. Most of the 29 lay a trap in a join beside a missing disk, as `LatePosts` and `RepeatedEpochs` do. They were not traced, and each would need a second reading.

Nor is it a whole fix. A later and longer rollback still opens the door, if the first host then falls silent and no peer catches the loss. With the patch, the story shows that if H is cut off as it joins, and R is frozen for 5 s.
