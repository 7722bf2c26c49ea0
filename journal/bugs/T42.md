# T42. A live snapshot formats a network disk in use, or moves writes to an array that nothing drains

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_live_snapshot_does_not_format_a_network_disk_in_use`, `test_a_live_snapshot_does_not_move_writes_to_an_array_that_nothing_drains` in `tests/libvirt/overwrite_stories.py`; `test_an_overlay_or_a_copy_is_no_network_disk_that_is_in_use`, `test_so_is_one_on_an_array_that_nothing_drains` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

`snapshot-create --disk-only` was given an NBD disk that a guest on another host was writing. The command then failed in QEMU, but the disk began with a qcow2 header. A plug of that disk was refused.

An overlay on an unknown array was refused by its path beside the guest's image. By a link in another folder it was accepted, the guest wrote to it, and the doctor named nothing.

## Cause

[V20](V20.md)'s library does not stand in front of `virDomainSnapshotCreateXML`, and [T17](T17.md) covers only a guest that is shut off. The driver passes nothing for a network overlay, and only the MD5 of a local one's path.

## Fix

A local overlay is named as in [T41](T41.md), even one whose name libvirt makes up. The driver hears nothing of a network disk, so the preloaded library treats each overlay in the snapshot's XML as a plug.

The target of a copy or a snapshot now gets an exclusive lease even if its XML has `<readonly/>` or `<shareable/>`, which libvirt ignores there. It may not be a network disk that the guest has already.

Deleting an external snapshot or a checkpoint writes to backing files as a commit does, so it now takes network bases in the same way. That was found by reading, and has no test.

## Cost

Each snapshot runs a helper.
