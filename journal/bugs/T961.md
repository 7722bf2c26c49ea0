# T961. A guest that a revert started is listed as lost with no image disks

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_guest_that_a_revert_started_is_lost_with_its_image_disks` in `tests/test_libvirt_reservations.py`
- **Found by:** a tester of guests, who wrote none of the code
- **Known issue:** If a revert started a guest that was shut off, and its host dies, `tenure lost` gives its images' leases no image disks. Take them from the guest's definition.

## How it showed

`tenure status` named the lease's image disk. After the host's death, `tenure lost` named none. After `virsh start` they agree.

## Cause

The guard takes the leases with no image disks, and the grant is widened when it passes to QEMU. `LostLeases::note_taken` rewrites the will only for an open rescue.

## Left to try

No fix has been tried. Rewrite the will whenever a reserved grant gains disks.
