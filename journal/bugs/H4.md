# H4. A new disk proves a death the moment that it is admitted

- **Status:** fixed
- **Rank:** 2
- **Test:** `Admission.StartsTheFenceTimeAfreshOnTheNewDisk` in `tools/sim/stories/late_admission_test.cc`
- **Found by:** the history does not say

## How it showed

A holder went on renewing on a replaced disk. A host that waited for its ID gave a verdict 0.2 s after the new disk was admitted, and both
ran with one ID. The test failed before the fix.

## Cause

A connection's age, by which it counts for a verdict and for blind trust, ran from when it was made.

## Fix

It runs from the admission, if that is later.

## Cost

A new disk counts for a verdict a fence time after its admission, unless every disk is heard.
