# K204. `tenure::Guard` skips the drain on a cancelled thread or an early return

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guard_drains_unless_it_is_told_that_the_writes_have_ended` in `tests/test_scopes.py`
- **Found by:** a tester who followed other testers' leads, and wrote none of the code

## How it showed

A thread had sent a write to a stalled array, and was cancelled. Another host was granted the lease during the stall, and the old write landed after its own.

## Cause

The guard said that the writes had ended unless an exception was unwinding, and neither a cancellation nor a return counts as one.

## Fix

A guard's release is aborted unless the program has called `writes_have_ended()`. Python and C are unchanged: in the one a failure is an exception, and in the other the caller gives the flag. A Python block that swallows its failure is [R103](R103.md).

## Cost

A guard that is not told so waits for a drain, about 2 s.
