# T884. A rescued guest that fails with a volume mounted counts as started

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_and_a_start_that_ends_so_has_failed` in `tests/test_ended_guests.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

The start command failed. 10 s later `tenure-ha` settled the rescue, and the guest was never tried or listed again.

## Cause

That of [T882](T882.md). The keeper's wait passed for a guest that runs.

## Fix

That of T882. The daemon also keeps the end in its notes, since nobody tells a successor again.

## Cost

The guest is tried again only after the unmount.
