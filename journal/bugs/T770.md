# T770. A guest with a `<transient/>` disk never comes back

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_it_has_a_transient_disks_base_in_the_place_of_its_overlay` in `tests/test_libvirt_definitions.py`; `test_a_guest_with_a_transient_disk_comes_back_on_a_new_overlay` in `tests/libvirt/write_stories.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Each start failed with "Cannot access storage file".

## Cause

A running guest's XML names the overlay that libvirt made for that QEMU. On shared storage that file also outlives its host, and libvirt will not make another over it.

## Fix

The definition names the disk's base. Before the start of a rescue, the hook removes the old overlay.

## Cost

None. What the guest had written to that disk is gone, as after any stop.
