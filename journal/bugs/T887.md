# T887. A revert kills a guest that cannot start again while its image disk is away

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_nor_does_one_that_cannot_drain_its_image_disk` in `tests/test_libvirt_writes.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

The guest stayed shut off, since its writes could still land on disk 0.

## Cause

Nothing checked that the old QEMU's leases could drain.

## Fix

The guard makes the check that a migration's destination does.

## Cost

None.
