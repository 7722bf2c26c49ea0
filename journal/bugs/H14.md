# H14. A paused array puts off a failover on another by a second

- **Status:** fixed
- **Rank:** 4
- **Test:** `AndAPausedArrayDoNotPutOffAFailover` in `tools/sim/stories/hung_lookouts_test.cc`
- **Found by:** the promise check

## How it showed

In `tests/test_blackbox.py`, a lease whose image was not on the paused array moved after 12.89, 12.96 and 13.08 s in three runs of
five. The limit is 13 s. Four of the five lookouts hung when the holder died. In 600 simulated runs of that drill the worst was
13.42 s, against 12.54 s at `f5355df`.

## Cause

A paused array counted as slow, so the lookouts announced a takeover. During one they expect slow disks, and take turns of up to a
second over the verdict. The one lookout that had seen the last renewal in time could draw a late turn.

## Fix

Only a slow disk that answers is a reason to announce a takeover. The test fails for 15 of its 40 seeds without that. Four more
black-box runs took 12.07 to 12.19 s.

## Cost

None was seen. The worst of 2,000 simulated runs is now 12.85 s, which is still above that of `f5355df`.
