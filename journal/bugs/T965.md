# T965. A file system that was mounted under `tenure run` is not listed when its host dies

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_mount_that_is_the_guest_is_lost_with_its_host` in `tests/test_unreported_ends.py`
- **Found by:** a tester of guests, who wrote none of the code
- **Known issue:** If a command under `tenure run` mounts a file system and exits, `tenure lost` omits its lease when the host dies. Keep the command running while it is mounted.

## How it showed

A host died after `tenure run vol --definition F -- mount DEV DIR`, and nothing mounted the volume again. It was listed before the fix of [T882](T882.md).

## Cause

That fix reports an end whenever only mounts are left, even if the mount is what the command was for.

## Fix

Left to try: report no end after a `mount` that succeeded.

## Cost

None.
