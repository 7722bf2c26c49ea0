# V73. A pool on a drive that passes for local keeps no guest out

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_guest_gets_a_local_drive_that_a_pool_has_mounted`, `test_no_pool_mounts_a_part_of_a_local_drive_that_a_guest_has`, `test_a_drive_that_may_be_shared_does_not_pass_for_local` in `tests/test_libvirt_mounted_devices.py`
- **Found by:** a second reading of the fixes

## How it showed

In the tests, a guest starts on a SATA drive that a pool on its own host has mounted, and two pools start on one virtio drive.

## Cause

It is the rest of [V55](V55.md). A pool kept no lease for a drive that was not in the map, if that looked local or showed neither an identity nor an array. A guest's `<lease>` could still vouch for such a drive.

## Fix

The guard now has the daemon's rule: a drive is local only if its bus shows that, and no lock disk looks local. Any other keeps a lease, by its path if it has no identity. A software RAID gets its UUID as one, so that a pool on it needs no automatic leases.

A local drive needs no lease. Once a guest has its leases, it is refused a device that overlaps a mount of its own host's, unless both only read. A pool is refused one that overlaps a guest's.

## Cost

A pool on a drive with no identity that may be shared, such as a virtio one, is refused without automatic leases. With them, hosts that each have their own must give it different paths. No guest gets a whole drive while its host has mounted a partition of it.
