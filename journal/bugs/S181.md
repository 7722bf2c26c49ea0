# S181. Claims do not fully ripen on slow or overloaded arrays

- **Status:** open
- **Rank:** 2
- **Test:** `LyingDisks.AGrantOutlivesARollbackWhileEveryArrayIsSlow` in `tools/sim/open_bugs/lying_disks_test.cc`
- **Found by:** the author of [R524](R524.md)'s fix, which leaves this case out
- **Known issue:** While most arrays are slow, a lease can be granted twice if a disk loses acknowledged writes with no connection broken, and the rival passes over the only other disk that has the claim. Restore a disk only with its target offline.

## How it showed

Every disk takes 1.6 s. The holder has just lost C and the rival B, and neither has noticed. A goes back to before the grant, and the rival is granted before it has read a pulse back.

## Cause

A ballot passes over a disk that is far behind. Its claim would then ripen, but not while every disk answers and most have taken over 150 ms within 15 s.

If a disk is missing and another has lately been 1.2 s behind, a claim does ripen. But its host then waits for no check-ins, so a rollback of over 3 s can go unnoticed.

## Attempts

Each was run on `FairArrays.LetNoOverloadDelayAFailover`, where 20 leases must move within 55 s while every array answers.

| Attempt | Leases moved |
| --- | --- |
| Such claims ripen. Pulses are then too far apart to show a loss, so each needs every host to check in. | 0 |
| Such ballots wait for every disk that answers. A round then takes 3 to 10 s, and over half still miss a disk. | 0 |
| They ripen until most arrays have been 1.2 s behind. | 0 |
| Neither, as now | 20 |

With one array down and two at the least capacity, check-ins let none of 75 leases move in 180 s. Without them all move within the minute.

Left to try: wait only for the write to reach the third disk, and read back one pulse beside the search. That is not modelled.

## Cost

None.
