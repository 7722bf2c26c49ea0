# T965. A file system that a script mounted under `tenure run` is not listed when its host dies

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_mount_that_is_the_guest_is_lost_with_its_host` in `tests/test_unreported_ends.py`
- **Found by:** a tester of guests, who wrote none of the code
- **Known issue:** If a script under `tenure run` mounts a file system and exits, `tenure lost` omits its lease when the host dies. End the script with `exec mount`.

## How it showed

A host died after `tenure run vol --definition F -- mount DEV DIR`, and nothing mounted the volume again. It was listed before the fix of [T882](T882.md).

## Cause

That fix reports an end whenever only mounts are left, even if the mount is what the command was for.

## Fix

No end is reported after a command that is `mount`, or became it, and succeeded. That case of the test passes.
A script that mounts and exits with 0 is left. It looks just like one whose guest has shut down.

## Cost

None.
