# R160. An older service does not keep an image whose opens are not recorded

- **Status:** open
- **Rank:** 1
- **Test:** `test_even_after_a_restart` in `tests/test_image_writers.py`
- **Found by:** the work on [R100](R100.md)
- **Known issue:** A service that is older than the grant does not keep a dead holder's image if the daemon has restarted since, if the holder is not root, if the service used another device node, or if the kernel has no fanotify for that file system. Let it take the lease itself, or hand it the socket.

## How it showed

It is the rest of [T921](T921.md). The daemon restarted under a holder, whose service then opened the image. The holder was killed, and the image moved.

## Cause

The record of opens ends with its daemon, and the notes keep no image's path. The daemon follows no path for a user, who could have it look where the user may not.

## Fix

None was built. The feeder could keep the fanotify group, as it keeps the notebook. Counting every older process in its place would let an idle one keep the lease for good.

## Cost

None.
