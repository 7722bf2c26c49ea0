# R141. A mark that is copied before the record of forks has its holder keeps the lease

- **Status:** open
- **Rank:** 3
- **Test:** `test_nor_does_one_that_is_copied_before_the_daemon_sees_a_holder_that_has_forked` in `tests/test_fork_record.py`
- **Found by:** the work on [G6j](G6j.md)
- **Known issue:** A local user can keep a dead holder's lease by copying its limit on file locks just as it connects, if it already had a thread or a child. A later copy counts if it is root's or the holder's user's, if the holder's own process ended before the daemon last started, or if forks are not recorded. The daemon's log names the process: kill it.

## How it showed

It is the rest of G6j. The daemon was paused while a holder connected and forked, and a stranger copied its mark.

## Cause

`connect()` does not wait for the daemon, so a client can fork before it is tagged. The daemon therefore tags all that bear its mark then. It keeps the fact that it has done so on the holder's own process.

## Attempts

Without that search the test passes, and `test_so_does_another_users_orphan_from_before_the_daemon_saw_its_holder` fails: the lease moves under a descendant. The mutation `holder-includes-earlier-forks` is that daemon.
Left to try is a `connect()` that waits for its tag before it takes a mark. It would block while the daemon is down, which the released one does not.

## Cost

None.
