# A414. A doubt keeps a guest down whose image is known to be on a sound array

- **Status:** fixed
- **Rank:** 4
- **Test:** `HiddenHolders.HoldUpNoTakerOfAnImageThatIsKnownToBeElsewhere`, `HiddenHolders.AreDrainedForOnEachDiskThatATakerNames` in `tools/sim/stories/hidden_holders_test.cc`; `test_a_guest_that_waits_for_an_array_holds_up_no_other` in `tests/test_ha.py`
- **Found by:** that test, in CI

## How it showed

An array and a host die together, just after the others have started. A guest with its image on another array is rescued, but its taker names no disk, and waits for the dead array. It came with the fix of [A401](A401.md).

## Cause

A doubt held up every disk that the taker might use, though the dead holder's entry said where that image is.

## Fix

A hidden holder wrote to the same image. So for a taker that names no disks, the doubt covers only the disks that must drain for the holders which are known, if there are any.

The first fix did so for every taker. A second reader saw that it then skipped a disk which the image had gained, though the taker named it.

## Cost

An unmapped taker is not covered if the image has moved since the known holder: see [the lead](../leads/A620.md).
