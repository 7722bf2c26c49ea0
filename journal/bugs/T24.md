# T24. A disk from a twice interrupted maintenance stops every grant when it returns

- **Status:** fixed
- **Rank:** 3
- **Test:** `LaterRevision.IsNotLeftByRunsThatOpenedOnlyOneDisk` in `tools/sim/stories/revisions_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

Two runs were killed after each had opened only disk 0. A third left that disk out. When it came back, no host granted anything, and its repair was refused.

## Cause

Each run took its revision from the newest label, and sealed labels kept their old one. So disk 0 had revision 2 and the cluster 1, which since [T1](T1.md) means that the others have forgotten.

## Fix

A run brings a label that is already sealed up to the newest revision. The test failed without the fix.

## Cost

After two interrupted runs, a retired LUN is no longer known by its revision, but only by its copy number: see [T3](T3.md).
