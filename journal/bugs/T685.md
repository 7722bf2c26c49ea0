# T685. In a small cluster, the third try at a guest comes after 40 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `Fleet.InASmallClusterTheFirstThreeTriesFollowAtOnce` in `src/ha/fleet_test.cc`
- **Found by:** a tester of the fixes of rescues, who wrote none of the code

## How it showed

With two survivors the gaps were 3, 40, 25 and 19 s, where the manual has no pause before the fourth try.

## Cause

Each failure set a host back by 64 turns, however few hosts there were.

## Fix

It goes back only as far as the line is long.

## Cost

None.
