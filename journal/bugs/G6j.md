# G6j. Any local user can copy a holder's mark, and keep its lease

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_copied_mark_keeps_no_dead_holders_lease` in `tests/test_false_marks.py`
- **Found by:** the review of release 0.2.0
- **Known issue:** A local user can copy a holder's limit on file locks, and so keep its lease after it has died. The daemon's log names the process: kill it.

## How it showed

A stranger set its limit to a holder's mark, which `/proc` shows to everybody. The holder was killed, and its lease stayed held.

## Cause

A copy cannot be told from a descendant that has changed its user and its cgroup, as one that `sudo` or a login starts does.

## Attempts

None was built. Counting only the holder's own user would free leases under such descendants, which is worse. The kernel's process
connector could follow every fork, but it misses those made while the daemon restarts.

## Cost

None.
