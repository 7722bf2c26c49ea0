# T904. A user who may not enter an image's folder is told that the held image is free

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_user_learns_nothing_of_a_path_that_it_may_not_follow` in `tests/test_images.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

`tenure who PATH` and `tenure serve` said that the image was free.

## Cause

The client took every error of `stat` for a path that leads nowhere.

## Fix

It sends the error. A question is then refused unless the name itself is in use. So is an acquire: see [T923](T923.md).

## Cost

A user cannot ask about a free name that merely looks like a path in a folder that is closed to it.
