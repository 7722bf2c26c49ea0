# A410. A disk is replaced without `--vacated` though a hidden holder may have written to its array

- **Status:** fixed
- **Rank:** 2
- **Test:** `HiddenHolders.KeepTheirArrayFromBeingReplacedWithoutTheOperatorsWord` in `tools/sim/stories/hidden_vacancies_test.cc`
- **Found by:** a tester of the fixes to K701 to K706, on real daemons

## How it showed

As in [K705](K705.md), up to H's death. `tenure disk replace 0 NEW` succeeds with no `--vacated`. The next request is granted at once, and H's write lands after it.

## Cause

The check for images on the old array knew of strays, blindness and hidden records, but not of [doubts](../hidden-holders.md). The new disk then passed the drain check for that place.

## Fix

It asks for those too. So do a repair onto another array, and a removal of disks.

## Cost

After a death that no judge was watching, those commands need `--vacated` for an array that has not drained.
