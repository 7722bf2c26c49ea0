# D42. A bystander's lease on a device takes over a service's mount

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_nor_does_that_of_one_whose_lease_names_the_device` in `tests/alone/test_mount_evidence.py`
- **Found by:** tests of T100's fix

## How it showed

A service mounted a volume for the holder of `vm`. An agent had taken a lease that was named for the device, and had opened it. The
holder was killed, and `vm` moved with the volume mounted.

## Cause

T100's fix still took any holder's open for the mount, if that holder's lease named the device.

## Fix

No other holder's lease excuses a mount any more. Only the holder itself, or a process that it has started, can say that another
lease guards the device.

Better evidence of who mounted it would not do. Even if the agent has mounted the volume, a service can mount it a second time for the
holder of `vm`, and on the same file system.

## Cost

A mount under a lease that names its device now keeps the older leases of unrelated holders on that host, if they have image disks
and name no device ([T37](T37.md)). Guests' leases never wait.
