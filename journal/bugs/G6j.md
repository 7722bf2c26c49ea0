# G6j. Any local user can copy a holder's mark, and keep its lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_copied_mark_keeps_no_dead_holders_lease` in `tests/test_false_marks.py`; `test_a_copied_mark_counts_for_nothing_after_a_restart_either` in `tests/test_fork_record.py`
- **Found by:** the review of release 0.2.0

## How it showed

A stranger set its limit to a holder's mark, which `/proc` shows to everybody. The holder was killed, and its lease stayed held.

## Cause

A copy cannot be told from a descendant that has changed its user and its cgroup, as one that `sudo` or a login starts does.

## Fix

A daemon was built that counts a marked process only if it is root's or the holder's user's. The test passed. But
`test_a_descendant_that_looks_just_like_a_stranger_keeps_the_lease` then failed: the lease moved under a descendant that had logged
in as another user. That is two writers, so it was dropped.

The [record of forks](../record-of-forks.md) now tells the two apart. It replaces the rule that passed over a user who could not open the lease's image. [R141](R141.md) is the rest: a mark that is copied before the record has its holder.

## Cost

That record's.
