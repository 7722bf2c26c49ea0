# T42. A live snapshot formats a network disk in use, or moves writes to an array that nothing drains

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_live_snapshot_does_not_format_a_network_disk_in_use`, `test_a_live_snapshot_does_not_move_writes_to_an_array_that_nothing_drains` in `tests/libvirt/unguarded_stories.py`
- **Found by:** a tester of the fixes for libvirt
- **Known issue:** A running guest's snapshot checks its overlay only if that is in `/dev` or beside the guest's images. A network overlay is formatted even if another guest writes it, and one in another folder may be on an array that no takeover waits for. Keep overlays beside their images.

## How it showed

`snapshot-create --disk-only` was given an NBD disk that a guest on another host was writing. The command then failed in QEMU, but the disk began with a qcow2 header. A plug of that disk was refused.

An overlay on an unknown array was refused by its path beside the guest's image. By a link in another folder it was accepted, the guest wrote to it, and the doctor named nothing.

## Cause

[V20](V20.md)'s library does not stand in front of `virDomainSnapshotCreateXML`, and [T17](T17.md) covers only a guest that is shut off. The driver passes nothing for a network overlay, and only the MD5 of a local one's path.

## Attempts

None. The library could treat each overlay in the snapshot's XML as a plug, one that libvirt has yet to make included.

## Cost

None so far.
