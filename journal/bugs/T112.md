# T112. A template gets no external snapshot while other guests read it

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_template_gets_a_snapshot_beside_readers_but_no_writer` in `tests/test_libvirt_overwrites.py`; `test_a_whole_gets_no_snapshot_while_a_part_of_it_is_written` in `tests/test_libvirt_shareable_disks.py`
- **Found by:** tests of libvirt

## How it showed

The snapshot, which writes nothing to the image, was refused as "shared by" a reader's host.

## Cause

The check of [V48](V48.md) asked for each image exclusively.

## Fix

It asks for a share, and checks that the image has no `<shareable/>` writer and no writer of a part, by their marks.

## Cost

Two writers have no mark, and now pass as readers do: a `<shareable/>` one under release 0.2.0, and a `<shareable/>` one of a part of the image. The snapshot writes nothing of theirs.
