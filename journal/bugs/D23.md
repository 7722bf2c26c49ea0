# D23. A wide mark gets other users' processes killed

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_false_mark_gets_nobody_elses_process_killed` in `tests/test_false_marks.py`
- **Found by:** the review of release 0.2.0

## How it showed

A member took the whole range of marks, or copied one, and at the expiry the daemon killed processes that were not its
descendants. Both cases were seen to fail without the fix.

## Cause

Any width counted as a mark, and a mark was enough to be killed for.

## Fix

A range that is wider than a client would pick is no mark. An unprivileged holder's mark gets only its own user's processes
killed.

## Cost

Such a holder's descendant that has changed both its user and its cgroup runs until the reset, which still comes before any
takeover.
