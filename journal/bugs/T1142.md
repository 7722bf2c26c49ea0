# T1142. A run that restarts another run's guest frees its own lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_run_that_gives_another_runs_guest_its_next_qemu_keeps_its_own_lease` in `tests/test_started_guests.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A guest ran under one `tenure run`, and the command of a second reverted it. The second's lease moved while the guest wrote.

## Cause

Since the fix of [T1087](T1087.md), the first keeper marked the next QEMU. The second run then left that to the first.

## Fix

The keeper follows the next QEMU without marking it, so both runs wait.

## Cost

After a revert, a kill of the keeper frees the lease.
