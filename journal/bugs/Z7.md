# Z7. An image's lease moves while a loop device on another node of it is mounted

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_a_loop_mount_of_a_node_that_the_daemon_cannot_see` in `tests/alone/test_named_images.py`
- **Found by:** tests of libvirt and images

## How it showed

A command under `tenure run --image` ran `mount -o loop` on a node of the image outside `/dev`, and ended. Another host was granted the image while that was still mounted.

## Cause

It came with [K2](K2.md)'s fix. A loop device shows only the path of what is behind it, and the daemon follows only those in its own `/dev`.

## Fix

If a holder has opened its image for writing, each loop device that it has opened so counts as lying on the image.

## Cost

Such a holder's lease also waits for its loop mounts of other files. It needs the holder's ledger, and so cgroups.
