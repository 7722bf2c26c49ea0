# T80. A `<shareable/>` LUN is written beside a guest that has a volume on it

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_shareable_whole_and_a_writer_of_a_part_keep_each_other_out` in `tests/test_libvirt_shareable_disks.py`; `test_no_part_is_gained_or_rewritten_under_a_shareable_whole` in `tests/test_libvirt_shareable_disks.py`; `test_a_shareable_lun_and_a_volume_on_it_keep_each_other_out` in `tests/libvirt/image_stories.py`
- **Found by:** tests of libvirt

## How it showed

Both guests started, on two hosts and in either order. The first two tests failed without the fix.

## Cause

Both only share the LUN's identity lease. One lease cannot have two kinds of sharer that keep each other out.

## Fix

Each kind also shares a lease of its own, its mark, and then makes sure that the other kind's is free. Of two that start at once, the later to get its mark sees the other's, since status never shows a held lease as free. Unless status shows it free, the guest takes the other mark exclusively for a moment, which waits for drains and names the host that is in the way. A refused guest gives back what it took. Volume commands and new partitions count as writers of a part.

## Cost

A host has one more share for each LUN that its guests write a part of, and for each `<shareable/>` disk. Such a start or plug reads the status once more. Two that conflict and start at once may both be refused. A guest under release 0.2.0 has no mark until it is adopted or arrives at a newer host.
