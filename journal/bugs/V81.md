# V81. A read-only disk is held exclusively after a pivot

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_read_only_disk_is_shared_after_its_pivot` in `tests/libvirt/image_stories.py`
- **Found by:** a tester of libvirt
- **Known issue:** After a block copy of a `<readonly/>` disk pivots, the guest keeps the new image to itself, so other guests that only read it are refused. Unplug the disk and plug it in again, or stop and start the guest.

## How it showed

A guest on another host that only read the copy's target was refused.

## Cause

The copy writes its target, and so takes it exclusively. libvirt tells the driver only of the old image's end.

## Attempts

None was built. A change of mode takes a drain, and at the pivot that would bring back [V49](V49.md).
Left to try: a change by the hook, afterwards. It must then keep out a pause and a migration, whose offer it would end.

## Cost

None.
