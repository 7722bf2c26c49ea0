# K211. A save on a cordoned host hangs, succeeds, and cannot be restored

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_that_has_a_share_is_saved_and_restored` in `tests/test_libvirt_cordons.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

`virsh managedsave` of a guest with a backing file took 3 minutes, and left no note of its images.

## Cause

The guard takes the guest's leases after QEMU has ended. The cordon took its shares for new work.

## Fix

Those requests continue work, as in [K210](K210.md).

## Cost

None.
