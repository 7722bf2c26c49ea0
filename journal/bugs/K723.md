# K723. The image of a client that sees no /sys waits for no opener

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_the_device_of_a_client_that_sees_no_sysfs_is_opened_and_awaited`, `test_a_file_has_its_identity_through_a_bind_mount` in `tests/test_claimed_images.py`
- **Found by:** a tester of 0.5.0

## How it showed

`tenure run --image` ran in a chroot. A service opened the device under the lease, and overwrote the next holder's writes. A protected device stayed read-only under that holder.

## Cause

The client sent a serial of 0, and the daemon took that for a device that had been removed. By reading, a client with no `/proc` took a file on NFS for a local one.

## Fix

The daemon finds the serial itself, for a guest's devices too. It finds a file's mount and handle in the client's table of mounts, or in its own for a chroot, and refuses the file if neither shows it. See [the design](../claimed-images.md).

## Cost

A file is refused in a chroot that is no mount and has a mount namespace of its own, if the daemon has other storage at that path.
