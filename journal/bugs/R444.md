# R444. A rescued guest whose holder has only the socket, and vanishes while the daemon is away, is started again

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_rescued_guest_whose_holder_has_only_the_socket_stays_stopped` in `tests/test_unreported_ends.py`
- **Found by:** a review of the fix of [R422](R422.md)
- **Known issue:** If `tenured` is away while a rescue's start succeeds and its holder is then killed, the guest is started again, unless that holder could open `SOCKET.rescues`. One in a container, or of another user than `tenure-ha`, may be unable to. Stop the guest again.

## How it showed

By reading, and then in its test, where the holder reaches the socket by another name.

## Cause

The holder shows that it runs by locking a byte of that file, whose mode is 0400. With no lock, it passes for one that ended before its start command did.

## Fix

None was built. Left to try: the daemon passes the open file with the grant. A wider mode would not help a container, and would let any user pass a failed start off as a good one.

## Cost

None.
