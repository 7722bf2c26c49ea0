# T74. An overlay stays leased after its snapshot is deleted, or fails

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_overlay_is_free_once_a_snapshots_job_has_closed_it` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

No other guest could use the overlay's LUN until QEMU exited.

## Cause

Nothing was released in a snapshot's job, since the overlay's path was not known. libvirt runs a deletion and a rollback under that job too.

## Fix

The path is known since [T41](T41.md). If QEMU has closed that image, its leases go.

## Cost

None.
