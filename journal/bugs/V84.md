# V84. The next command races the sharing of a read-only disk after its pivot

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_pause_just_after_a_read_only_disks_pivot_keeps_its_offers`, `test_a_save_just_after_it_waits_until_the_disk_is_shared`, `test_an_unplug_just_after_it_leaves_no_share` in `tests/test_libvirt_shareable_disks.py`
- **Found by:** a second reading of the fixes, and tests of libvirt

## How it showed

Within 2 s of the pivot, a migration failed at its switch, and the guest could resume on neither host. A save got no note, so its restore was refused. After an unplug, QEMU kept a share until it exited.

## Cause

[V81](V81.md)'s fix looked at the guest once, and then took a drain for each of the image's two leases.

## Fix

A lease that has been offered meanwhile stays exclusive. The guards of a save and of a migration wait until the hook has finished. It then releases an image that QEMU has closed.

## Cost

They can wait two drains longer, or for a plug or a snapshot that is under way. A migration can still fail so, if it passed its guard before the hook saw the pivot, and pauses in the instant between the hook's look and its release.
