# L21. A backup of a disk that is restored on another array needs no `--vacated`

- **Status:** fixed
- **Rank:** 2
- **Test:** `NewAddress.IsRefusedThoughItsLunHasOnlyMissedAMaintenance` in `tools/sim/stories/maintenance_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

A disk's backup from before the last maintenance was restored on a spare array, and a plain repair adopted it. A holder then died with a write queued on the old array,
which landed after its successor's.

## Cause

A LUN whose label had only missed a maintenance was taken to be on the old array. A copy has the same label.

## Fix

That exception is deleted. Only the address and the device show that the array is the same.

The tests that took back a disk after `maintain --without` relied on it, and now pass `--vacated`.

## Cost

Taking back a disk that was left out of a maintenance needs `--vacated`.

A copy from the current revision is not repaired at all, so this guard never sees it. That is [L25](L25.md).
