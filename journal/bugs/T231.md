# T231. A rescued command that is stopped on purpose is listed as lost

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_rescued_command_that_has_run_stays_stopped_with_no_rescuer` in `tests/test_lost.py`
- **Found by:** tests of lost leases and `tenure-ha`

## How it showed

The rescuer ended during the start, and the start command gave no `--definition`. However long the guest then ran, its stop counted as a failed start.

## Cause

Nobody was left to settle the rescue.

## Fix

`tenure run` settles any rescue that it has taken, once its command has run for 10 s.
