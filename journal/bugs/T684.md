# T684. A guest that still waits for its image counts as started, and is never run

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_command_takes_its_rescue_only_once_it_has_its_other_leases` in `tests/test_rescues.py`
- **Found by:** a tester of the fixes of rescues, who wrote none of the code

## How it showed

With the manual's start command, `tenure run vm --image F --wait 5` waited for a backup that shared F, and timed out. The guest was neither running nor lost.

## Cause

It took the rescue beside its other leases, so that could be settled while those were awaited.

## Fix

It takes the rescue last. Until then `tenure-ha` sees no taker, and gives the rescue back after 30 s.

## Cost

None.
