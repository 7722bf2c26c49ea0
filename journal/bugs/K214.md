# K214. A maintenance that is interrupted twice advises a flag that erases the lost guests

- **Status:** fixed
- **Rank:** 2
- **Test:** `InterruptedMaintenance.KeepsTheLostGuestsThoughADiskMissedTheLastOne` in `tools/sim/stories/interrupted_maintenance_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A disk had been left out of one maintenance, and the next was interrupted twice. The third run was refused for "a change of size", and `--forget-lost`, which it advised, erased a guest's definition.

## Cause

The first run marked that disk's wills as void, and the second raised its revision. The third took that label for the cluster's layout.

## Fix

The [seal](K213.md) has the size of the wills, so a change of size is no longer guessed from the labels' revisions.

## Cost

None.
