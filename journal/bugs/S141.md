# S141. A run that starts or resumes a guest with another run's mark frees its own lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_one_whose_guest_has_another_runs_mark` in `tests/test_started_guests.py`
- **Found by:** a tester of the fixes, as a lead

## How it showed

It is the rest of [T1142](T1142.md). A guest ran under one `tenure run`, and was paused. The command of a second resumed it, and the second's lease moved.

## Cause

A run left a guest that had a mark to that mark's owner, whose lease is another.

## Fix

A run waits for every guest that it names, whoever else guards it. It leaves another run's mark where it is.

## Cost

A backup whose lease ends in a guest's name waits for that guest, if another run starts it meanwhile.
