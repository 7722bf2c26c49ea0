# T880. A guest that has shut down is restarted if its host dies during a slow sync

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_it_is_not_lost_while_its_hosts_writes_are_awaited` in `tests/test_ended_guests.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

8 s after the guest's end, its lease was still plainly held. The host died, and `tenure-ha` booted the guest.

## Cause

The flush of `tenure run` neither took the lease off the list nor marked it as ending.

## Fix

It leaves the list as soon as the daemon knows that no process is left. The status says what the flush waits for.

## Cost

None.
