# D38. A file system with no serial number looks old once it is mounted afresh

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_it_keeps_the_lease_once_its_holder_has_mounted_it_afresh`, `test_it_keeps_the_lease_once_a_service_has_mounted_it_afresh` in `tests/alone/test_others_mounts.py`
- **Found by:** a reading of the mount check

## How it showed

A device had a file system at the grant, of a kind that sysfs does not list. It was unmounted and mounted again under the lease,
and the lease moved. The tests use FUSE on a block device, since their kernel has no FAT.

## Cause

Only a folder in sysfs told one mount of a device from the next, so the second passed for the first.

## Fix

EROFS has such a folder, which is now read. For the other kinds, the daemon strikes a file system from every ledger when it sees it
leave the table. It also takes one for new if the lease names its device, or the holder has opened that as the mount would have.
What is left is D40.

## Cost

Such a file system keeps a lease that names its device even if it is older. So it does one whose holder opened the device for
writing, or read it while it was mounted read-only.
