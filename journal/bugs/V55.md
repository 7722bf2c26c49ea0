# V55. A guest starts on a device that a pool has mounted

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_guest_starts_on_a_device_that_a_pool_has_mounted` in `tests/alone/test_mounted_pools.py`; `test_no_pool_mounts_a_lun_that_a_guest_reads` in `tests/libvirt/overwrite_stories.py`
- **Found by:** a review of the driver

## How it showed

In the test, a guest starts on a device after the guard of that device's `pool-start` has ended.

## Cause

It is the rest of [V51](V51.md). The guard lasts for one call, and the mount outlives it and libvirtd. An autostart makes no call that the preloaded library sees.

## Fix

The daemon already keeps a client's lease for as long as the device that it names stays mounted. It does not do so for a proxy's, which the guard took. So the guard now takes the device's leases as a client. They then outlast the guard, libvirtd and a restart of the daemon, and no process has to stay.

The preloaded library stands in front of the mount itself, in libvirt's table of back ends, so an autostart is guarded too. The test now mounts a device, as the fix looks at real mounts. The story has the autostart. [V72](V72.md), [V73](V73.md) and [V74](V74.md) have the rest.

## Cost

- A host with such a pool holds a lease. So it is reset if it loses its disks, cannot leave before `pool-destroy`, and shuts down 90 s later. That includes a drive behind a SAS or RAID adapter, which may be an array's.
- A pool's autostart waits for `tenured` to join, and fails if it does not.
- The lease shows as `ending`, so a guest that wants it waits 30 s for its refusal.
- The library depends on the start of one private structure of libvirt's.
