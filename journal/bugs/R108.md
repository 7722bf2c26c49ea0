# R108. A lease whose image is a relative path that leads nowhere is never granted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_name_is_refused_if_its_image_is_missing` in `tests/test_image_paths.py`
- **Found by:** its author, by the test for R107. It was in no release.

## How it showed

`tenure elect job --image missing.img` asked again and again, for as long as its wait.

## Cause

The fix of [T626](T626.md) compared the path as it was given with the absolute one.

## Fix

A path that still leads nowhere has not moved. Since [K724](K724.md), such a request is refused at once.

## Cost

None.
