# K352. A start that fails after 10 s, as libvirtd has crashed, is recorded as running

- **Status:** fixed
- **Rank:** 2
- **Test:** `Fleet.OnlyLibvirtsHookSettlesAGuestWhoseStartHasFailed` in `src/ha/fleet_test.cc`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

libvirtd crashed before the processors ran, and ended that QEMU when it returned 15 s later. The guest was not listed.

## Cause

`tenure-ha` took any process that had held the lease for 10 s for a guest that runs.

## Fix

It never does for a libvirt guest. Its hook publishes a definition once it runs, which settles the rescue.

## Cost

None. The guest stays down until libvirtd returns, since the half-started QEMU has its leases.
