# T630. A revert on a cordoned host kills its guest, and cannot start it

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_revert_is_refused_while_the_guest_still_runs` in `tests/test_libvirt_cordons.py`
- **Found by:** a tester of the clients and connectors, who wrote none of the code

## How it showed

`virsh snapshot-revert` failed as cordoned, and left the guest shut off.

## Cause

Only the new QEMU's leases met the cordon.

## Fix

The guard refuses the revert first, as part of the fix of [K210](K210.md).

## Cost

It also refuses a revert that libvirt could have made inside the running QEMU.
