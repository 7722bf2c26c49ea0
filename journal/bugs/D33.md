# D33. A local user can still delay the leases of ended holders

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_strangers_closed_socket_holds_up_no_lease` in `tests/alone/test_busy_stranger.py`
- **Found by:** a developer, while fixing D14
- **Known issue:** A local user can delay the leases of ended holders, with closed sockets to storage ports until TCP gives up, or with a process that is stuck reading another's memory. `tenure status` names the port or the process: end that user's processes.

## How it showed

A stranger filled a socket to a port of Ceph's and closed it. A killed holder's lease waited for it.

By reading, so does it for a task that stays inside a read of another process's memory.

## Cause

Both are just what an ended holder can leave. A descendant of root's can be any user, so the owner proves nothing.

## Attempts

D14 excludes those that can be told apart. A limit on the wait would free a lease while its bytes are still to be sent.

## Cost

None.
