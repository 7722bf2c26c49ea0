# T962. A guest that ends after its `tenure run`, beside a new mount, is restarted when its host dies

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_that_ends_after_its_run_beside_a_mount_is_not_lost` in `tests/test_unreported_ends.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

SIGTERM went to `tenure run` and to its guest, which took a second to shut down. The host died later, and `tenure-ha` booted the guest.

## Cause

This is the rest of [T882](T882.md). Only `tenure run` reports the end, and it has gone when the keeper finds that nothing but a mount is left.

## Fix

The keeper changes its process name once only a mount is left. After a holder's exit, the daemon watches that name, and notes the end if no other descendant runs. A name needs no connection, and outlasts a restart of the daemon.

## Cost

One more search of a dead holder's descendants, if any is left after 250 ms. The end is noted up to a second late, or 10 s if a process that is not the keeper's was the last.
