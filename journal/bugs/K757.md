# K757. `disk replace` says "refused" after it has retired the old disk

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_replacement_that_has_retired_the_old_disk_does_not_say_refused` in `tests/test_replace.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

The new array failed as it caught up. The command exited with 2, which means that nothing has changed.

## Cause

It passed on the refusal of the vote that follows the retirement.

## Fix

Once the old disk is retired, or cannot be voted back in, every failure exits with 69 and says so. So does a change in the number of disks that can be neither finished nor taken back.
