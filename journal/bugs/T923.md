# T923. A path that may not be followed still passes for a plain name

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_user_learns_nothing_of_a_path_that_it_may_not_follow` in `tests/test_images.py`
- **Found by:** a tester of the holders' fixes, who wrote none of the code

## How it showed

`tenure run PATH` was granted, and its privileged command overwrote a held image. `tenure lost` and status from the disks showed nothing of that image.

## Cause

[T904](T904.md)'s fix let an acquire through after `EACCES`, and left those two commands out.

## Fix

All three are refused.

## Cost

A user cannot take a name that merely looks like a path in a folder that is closed to it.
