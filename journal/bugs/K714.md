# K714. A replacement that was called off is finished later, with a stale `--vacated`

- **Status:** fixed
- **Rank:** 2
- **Test:** `Plan.ShowsInStatusUntilTheOperatorEndsItInItsFirstRound`, `Plan.ThatNoHostHasSeenEndsToo`, `Plan.CanBeEndedWhileTheNewDiskIsWritten`, `Plan.CanBeEndedThoughTheOldDiskIsDown`, `Plan.DoesNotGoByAnOldWordThatTheArrayIsVacated` in `tools/sim/stories/replacement_plans_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

The command's host died in the first round, with the new LUN down. `disk add 2` said that the disk voted. When the LUN came back, the hosts retired the old disk under a guest. `disk add` also failed to end a replacement during the fill.

## Cause

A plan ended only with a later step, and `disk add` took none for a disk that voted. During the fill it waited for a lease that the replacement held to the end. Nothing showed a plan.

## Fix

`disk add` strikes the plan out on the disks, and the host that writes the new disk looks at that each second. It then takes the replacement's lease, and says so if it came too late. It also takes a step, which ends a plan that it could not read. Status shows a plan on every host, and a plan loses its `--vacated` after an hour.

Status reads eight more sectors while there may be a plan.
