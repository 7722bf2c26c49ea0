# D11. Any local user can stall the daemon with Unix sockets, or forge a holder's

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_strangers_socket_name_does_not_pass_for_a_holders_old_socket` in `tests/test_strangers.py`
- **Found by:** the review of release 0.2.0

## How it showed

A million idle sockets stopped the loop for 9 s. A socket's name with a newline passed for a dead holder's socket, and kept its
lease. The test of that was seen to fail without the fix.

## Cause

`OldSockets` read `/proc/net/unix` on the loop, and trusted each line.

## Fix

It runs on a thread, and asks `sock_diag`. The reproducer with 1.2 million sockets now passes, and is too heavy to be a test.

## Cost

The kernel needs `unix_diag`, as `ss -x` does. With a real watchdog, the daemon checks that before it joins.
