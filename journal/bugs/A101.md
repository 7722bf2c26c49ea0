# A101. `who PATH` says that nobody has an image that is held

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_name_that_drains_does_not_hide_its_images_holder` in `tests/test_image_paths.py`
- **Found by:** a tester of 0.5.0

## How it showed

A holder whose name was an image's path failed, and the next took the image by `--image`. For as long as the name drained, `who` and `leader` of the path showed no holder.

## Cause

The answer was the first of the path's leases that was not free, and the name's own comes first.

## Fix

A lease that has a holder, a reader or a claimant now comes before one that only drains.

## Cost

None.
