# K362. A reload restarts the 10 minutes that forgive a guest's deaths

- **Status:** fixed
- **Rank:** 3
- **Test:** `Starts.DeathsAreForgivenAfterTenMinutesThoughTheDaemonRestarts` in `tools/sim/stories/starts_test.cc`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

A guest ran for 11.5 minutes with a reload after 5, and was given up at its next death.

## Cause

The notebook lacked the time since which each guest had run.

## Fix

It has those times.

## Cost

A reload from 0.4.0 still begins them again, once.
