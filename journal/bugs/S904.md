# S904. After two disks are removed, guests that ran before never come back

- **Status:** fixed
- **Rank:** 3
- **Test:** `RemovedDisks.AGuestThatNamesOneIsRescuedAndDefinedAgain` in `tools/sim/stories/replacing_test.cc`; `test_three_disks_become_five_and_then_three_others` in `tests/test_resize.py`
- **Found by:** a tester, who wrote none of the code

## How it showed

After `tenure disk remove 3 4` and one host's death, `tenure-ha` was refused each of its unmapped guests for good: "no such image disk". If the disks that were left had a gap in their numbers, `tenure node` was refused too.

## Cause

A definition names its guest's disks by number, and a rescue asks with those. `tenure node` took every entry of the status for a disk.

## Fix

A rescue, or the taking of an offer, that names a disk which has left counts as unmapped, so every array drains for it. A definition may name such a disk. `tenure node` skips the gaps.
