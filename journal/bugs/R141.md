# R141. A mark that is copied before the record of forks has its holder keeps the lease

- **Status:** no fix possible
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

## Two runs that no host can tell apart

The daemon is paused. A holder connects and forks, and has not been tagged. When the daemon runs again, it finds a process of another user that has the holder's mark, is younger than the holder, and whose parent is init.

| | That process | The host must, once the holder has died |
| --- | --- | --- |
| 1 | Is the holder's grandchild, which changed its user, as under `sudo`. It writes the image. | Keep the lease |
| 2 | Is a stranger's orphan, which has copied the mark | Free the lease |

They are the two tests above. Linux keeps no ancestry of an orphan, and no cgroup or tag had been given. So the host keeps the lease, since two writers are worse than a wait.
This rests on `connect()` returning without the daemon, which programs rely on while it restarts. Root and the holder's user could as well stop the holder itself.

## Checked

A language model that wrote neither the code nor the argument checked it. The runs read the same while `connect()` may return before the daemon has seen its caller, which a restart in place needs. The answer that was chosen costs a wait, and never two writers.

## Cost

None.
