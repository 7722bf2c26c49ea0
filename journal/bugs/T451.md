# T451. A write of a failed repair can land on what its host writes later

- **Status:** fixed
- **Rank:** 2
- **Test:** `Repair.AHostDrainsItsFailedRepairBeforeItUsesAnothers` in `tools/sim/stories/repairs_test.cc`
- **Found by:** the simulator's seeds

## How it showed

In seeds 666 and 1030 with `--luns`, a repair gave up on a write, and another host repaired the disk. The first host then wrote the same sectors.

## Cause

A repair's writes went round the link, which so did not know that they had not ended.

## Fix

The link counts them. It sends nothing new until they have returned, and after a failure until the disk has drained.
This orders only one daemon's own writes: other hosts, and its successor, do not know of them.
