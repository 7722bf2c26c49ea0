# T12. An eighth lease can be plugged in, and a reboot then kills the guest

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_guest_with_a_local_disk_is_refused_an_eighth_lease`, `test_a_guest_has_seven_writable_disks_at_most_beside_a_read_only_one` in `tests/libvirt/plug_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

A guest with eight leases and a disk that had none could not resume, and a reboot left it shut off.

## Cause

The driver wants room for one more lease at every local disk, before it skips those that need none. [V17](V17.md) allowed eight.

## Fix

The limit is seven beside such a disk, and a guest with eight is refused a disk that brings no lease.

## Cost

A guest with eight leases cannot gain a network disk or change a medium, which look the same.
