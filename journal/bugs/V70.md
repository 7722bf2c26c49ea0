# V70. A part of a LUN is written while a guest reads the whole

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_no_pool_mounts_a_part_of_a_lun_that_a_guest_reads`, `test_a_reader_of_a_whole_and_a_writer_of_a_part_keep_each_other_out` in `tests/test_libvirt_shareable_disks.py`
- **Found by:** a second reading of the fixes

## How it showed

In the test, a pool starts on a part of a LUN that a guest has read-only.

## Cause

It is the rest of [V58](V58.md). A reader shares the LUN's lease, and so does a writer of a part.

## Fix

A reader of a device or a network disk also shares a mark, as a `<shareable/>` writer does. It then makes sure that nobody has the mark of those that write a part, and they check for its. A file has no parts, so its readers need none.

## Cost

One more lease for each such disk, and one more look at the start of a part's writer. No guest reads a device while another writes a volume that is built on it, as a thin snapshot is on its external origin.
