# T1021. A Python acquire of an image that a signal handler ends leaves the image held

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_nor_is_an_image_held_if_a_signal_comes_with_its_grant` in `tests/test_python_endings.py`
- **Found by:** a tester, who wrote none of the code

## How it showed

A signal came just as the grant did, and its handler raised. The program had no `Lease` to release, and other hosts were refused until it exited.

## Cause

The native module gave the grant back by the request's name, which is empty if it has only an image.

## Fix

It goes by the image's path then, as every other call does.

## Cost

None.
