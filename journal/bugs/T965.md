# T965. A file system that a script mounted under `tenure run` is not listed when its host dies

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_mount_that_is_the_guest_is_lost_with_its_host` in `tests/test_unreported_ends.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

A host died after `tenure run vol --definition F -- mount DEV DIR`, and nothing mounted the volume again. It was listed before the fix of [T882](T882.md).

## Cause

That fix reports an end whenever only mounts are left, even if the mount is what the command was for.

## Fix

No end is reported after a command that is `mount`, or became it, and succeeded. Nor is it after a script whose processes all succeeded, if the holder's ledger shows that it opened the device as the mount did.

## Cost

[R162](R162.md): a script that has run a guest to its end looks the same, if it leaves its own mount. And a rescuer's script must `exec mount`, or its start counts as failed, as [T884](T884.md) demands.
