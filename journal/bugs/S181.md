# S181. Claims do not fully ripen on slow or overloaded arrays

- **Status:** fixed
- **Rank:** 2
- **Test:** `RipeClaims.OutliveARollbackWhileEveryArrayIsSlow`, `RipeClaims.OutliveItWhileTheRivalsOtherArrayIsCrowded` in `tools/sim/stories/ripening_test.cc`
- **Found by:** the author of [R524](R524.md)'s fix, which leaves this case out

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
| Neither, which was the bug | 20 |

With one array down and two at the least capacity, check-ins let none of 75 leases move in 180 s. Without them all move within the minute.

To wait only for the write to the third disk is not enough. A rival that lacks a disk may have been granted long before, and only a read of the third shows that.

## Fix

Both exceptions are gone. What had made the second attempt fail was not the wait for every disk, but the check-ins that a bid began after one miss.

| Change, each on top of the last | The last of 20 leases moved after, on a fair, a two-lane and a random queue |
| --- | --- |
| Ballots wait 12 s for every disk while most have lately been 1.2 s behind | 55 s, 55 s, and only 13 moved in 120 s |
| A bid that misses one tries up to eight more rounds, and its host gives up any check-ins | 49 s, 49 s and 99 s |
| That begins once most have taken over 150 ms | 51 s, 45 s and 41 s |

With a disk missing, the check-ins of a takeover had given way to that very takeover. They are now urgent, and on slow disks begin only once the marks have been read, so that one round is enough.

## Cost

With every array overloaded, a failover still takes under 55 s. With one down and two at the least capacity, 75 leases move after 130 s, where they took 65 s. Of that, 89 s is the wait for the verdict ([S180](S180.md)).
None of the 4,851 other requests in that run is granted, where 93 were. With 2,000 IDs, one disk silent and another at 2 s, a free lease takes 68 s, where it took under 30 s. [S401](S401.md) stays open for those.
