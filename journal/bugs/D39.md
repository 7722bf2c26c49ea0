# D39. A holder that has left its cgroup loses its ledger

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_it_keeps_that_of_a_holder_that_has_left_its_cgroup` in `tests/alone/test_others_mounts.py`
- **Found by:** the work on D34

## How it showed

A program took a lease and was moved to another cgroup, as a login does. Its empty cgroup was removed with its ledger, after a restart
of the daemon or once the program had closed a second connection. After the restart, its lease moved under a later mount.

## Cause

An empty cgroup was taken for that of a holder that had ended.

## Fix

A cgroup stays while any of the daemon's clients has it. A new daemon adopts the last one's holders before it removes any.

## Cost

None.
