# T961. A guest that a revert started is listed as lost with no image disks

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_that_a_revert_started_is_lost_with_its_image_disks` in `tests/test_libvirt_reservations.py`; `ReservedGrants.AreLostWithTheirTakersImageDisks` in `tools/sim/stories/reserved_grants_test.cc`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

`tenure status` named the lease's image disk. After the host's death, `tenure lost` named none. After `virsh start` they agree.

## Cause

The guard takes the leases with no image disks, and the grant is widened when it passes to QEMU. `LostLeases::note_taken` rewrites the will only for an open rescue.

## Fix

The item gets its taker's image disks in place, so it keeps any definition. A new daemon does the same, in case the last had no time.

## Cost

One more version of the will after such a start. As for any grant, the start does not wait for that: see [R401](R401.md).
