# V87. A drive with no identity gets two leases by two paths on two hosts

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `test_a_guest_elsewhere_is_kept_off_a_pools_drive_by_any_path` in `tests/test_libvirt_mounted_devices.py`
- **Found by:** a second reader of the fixes
- **Known issue:** A drive that shows no WWID, such as a virtio one, is known only by its path, so a guest does not keep out another host's guest or pool that names it by another. Give it one path on every host, or attach it by SCSI with a WWID.

## How it showed

In the test, a pool has a virtio drive by one path, and a guest on another host starts on it by another.

## Cause

Such a drive shows nothing that is the same on both hosts, so its path stands in. For the same reason, two hosts' own drives at one path contend for one lease, which is safe.

## Attempts

[V82](V82.md) covers two pools by their file system's UUID, and a pool and a guest on one host. A guest's drive need have no UUID, and the guest can change it, so no lease can be named for that. A virtio serial number is free text, and often missing or the same for many drives.

## Cost

None.
