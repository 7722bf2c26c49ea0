# H5. Blind trust believes the rings of a disk that has only just forgotten

- **Status:** fixed
- **Rank:** 2
- **Test:** `BlindTrust.GoesOnlyByRingsOnSettledDisks` in `tools/sim/stories/blind_witnesses_test.cc`
- **Found by:** the history does not say

## How it showed

Of five disks, B was restored and then D. A rival trusted B, since the rings on B, C and D named no later record, and was granted a held
lease. The test failed before the fix.

## Cause

Blind trust took any majority of whole rings.

## Fix

It asks what a verdict does: a majority of connections that are a fence time old, or every disk.

## Cost

Blind trust in one disk waits until a majority of the connections are that old.
