# A103. A protected device that is added again under its lease is freed under its writer

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_partition_that_is_added_again_is_still_its_holders` in `tests/test_flag_owner.py`
- **Found by:** a tester of the fixes of images

## How it showed

A partition was deleted and added under its holder, and a service opened the new node. The lease moved, and the service's mapped and dirty pages overwrote the next holder's write.

## Cause

The fix of [K726](K726.md) made the new device writable, but the lease's end only flagged it. It counted, searched and wrote back nothing there.

## Fix

The end finds the protected device that has the identity now, and takes all its steps again for that one. K726's test demanded only the flag, and now demands the wait.

## Cost

None.
