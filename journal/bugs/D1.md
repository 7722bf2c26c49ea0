# D1. A command that has dropped root keeps root's connection

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_child_cannot_use_the_socket_that_it_inherits`, `test_a_process_that_drops_root_has_its_new_users_rights`, `test_a_program_that_is_set_user_id_root_keeps_its_rights` in `tests/test_dropped_root.py`
- **Found by:** the history does not say

## How it showed

A command of root's `tenure run` became a user in no group, and wrote a release for another guest to the socket that it
had inherited. Another host was granted that lease while the guest ran.

## Cause

Children inherit the socket on purpose, and a connection's rights were fixed when it was accepted.

## Fix

The daemon has the kernel name the sender of all that it reads. Bytes from any process but the one that connected end
the connection, which keeps its leases. After a restart, only that process can take the session over.

Once that process sends as an unprivileged user, the session has that user's rights and limits for good, and the
notebook says so. Linux names the real user, so the library names the effective one for a program that is set-user-ID.

## Cost

An `AsyncClient` can no longer be used in a forked child, which was already so for `Client`. A process that drops root
cannot take back an offer that it made as root. A set-user-ID program that is linked statically with 0.2.0's library has
its real user's rights. A client's note has one more field, at its end.
