# D18. A holder that has dropped root is cut off by a reload

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_holder_that_has_dropped_root_outlasts_restarts`, `test_a_holders_door_lets_no_other_process_in` in `tests/test_dropped_root.py`
- **Found by:** the history does not say

## How it showed

A holder connected as root and became a user outside the group. After a reload its release never arrived.

## Cause

It had to connect again, which the socket's mode no longer allowed.

## Fix

Each `Hello` names a random *door*, which the daemon notes. For each absent holder, a successor listens at that abstract
address in the holder's network namespace, and admits that process alone. The client tries its door if it cannot use the
socket, and checks that the listener is the same user as before.

Passing the connections on at a reload would not have helped after a crash, nor a second socket file after a `chroot`.

A client that holds nothing at the restart is not in the notebook, so it must be able to use the socket. Its calls fail
with that reason. A door's address can be seen while it is open, so a local user who wins a race at the next restart can
keep such a holder out until it ends. The daemon logs that.

## Cost

`Hello` and a client's note each have one more field at the end, which 0.2.0 ignores. An absent holder takes one
descriptor.
