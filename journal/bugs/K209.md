# K209. `lvmlockctl --drop` frees a running command's lock

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_command_keeps_the_locks_of_a_group_that_is_dropped`, `test_and_one_that_lvmlockd_releases_under_it` in `tests/test_lvm_changes.py`
- **Found by:** a tester of shared LVM, who wrote none of the code

## How it showed

`lvremove` waited at its prompt, and the group was dropped. Another host made a volume. The first command then wrote its old metadata, and that volume was lost.

## Cause

A lock that lvmlockd had forgotten was kept only for commands older than lvmlockd.

## Fix

It is also kept until the commands that ran at the drop have ended. `lvmlockctl --stop-lockspaces` releases the lock instead of forgetting it. So a release of the metadata's exclusive lock waits likewise while LVM's own lock file shows a command at work.

## Cost

None.
