# R444. A rescued guest whose holder has only the socket, and vanishes while the daemon is away, is started again

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_rescued_guest_whose_holder_has_only_the_socket_stays_stopped` in `tests/test_unreported_ends.py`
- **Found by:** a review of the fix of [R422](R422.md)

## How it showed

By reading, and then in its test, where the holder reaches the socket by another name.

## Cause

The holder shows that it runs by locking a byte of that file, whose mode is 0400. With no lock, it passes for one that ended before its start command did.

## Fix

The daemon makes that file when a rescue begins, and passes it, open, with the grant. A holder that cannot open the file locks the one that it was passed. Only a privileged client gets it.
A wider mode would not help a container, and would let any user pass a failed start off as a good one.

## Cost

One more descriptor in a client that has taken a rescue. If a security policy forbids passing it, the grant goes without, and the holder needs the file's path as before.
