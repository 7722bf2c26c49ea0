# A100. `tenure run` never ends where /proc is not mounted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_file_has_its_identity_through_a_bind_mount` in `tests/test_claimed_images.py`
- **Found by:** the test of [K723](K723.md)

## How it showed

With nothing at `/proc`, as in a chroot, the command ended and `tenure run` stayed for good.

## Cause

Its keeper closed the descriptors that `/proc/self/fd` listed, so it kept those whose close tells of the command's end.

## Fix

It closes them by range.

## Cost

None.
