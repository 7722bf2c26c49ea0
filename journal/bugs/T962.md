# T962. A guest that ends after its `tenure run`, beside a new mount, is restarted when its host dies

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_guest_that_ends_after_its_run_beside_a_mount_is_not_lost` in `tests/test_unreported_ends.py`
- **Found by:** a tester of guests, who wrote none of the code
- **Known issue:** If a signal ends `tenure run` before its background guest, and a file system that was mounted meanwhile keeps the lease, the stopped guest is restarted when its host dies. Stop the guest first, or unmount that file system.

## How it showed

SIGTERM went to `tenure run` and to its guest, which took a second to shut down. The host died later, and `tenure-ha` booted the guest.

## Cause

This is the rest of [T882](T882.md). Only `tenure run` reports the end, and it has gone when the keeper finds that nothing but a mount is left.

## Fix

None was built. Left to try: the keeper makes the report, for which it needs a connection that may speak for the holder.
It cannot simply exit, since the daemon's rule for mounts is not the same as its own.

## Cost

None.
