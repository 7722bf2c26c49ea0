# V70. A part of a LUN is written while a guest reads the whole

- **Status:** open
- **Rank:** 3
- **Test:** `test_no_pool_mounts_a_part_of_a_lun_that_a_guest_reads` in `tests/test_libvirt_shareable_disks.py`
- **Found by:** a second reader of the fixes
- **Known issue:** A guest that reads a whole LUN does not keep out a guest or a pool that writes one of its partitions, nor a pool's cluster file system on it. So what it reads can change. Give such a LUN no other use.

## How it showed

In the test, a pool starts on a part of a LUN that a guest has read-only.

## Cause

It is the rest of [V58](V58.md). A reader shares the LUN's lease, and so does a writer of a part.

## Attempts

V58 covers a mount of the same device. For a part, none was built. Taking the whole LUN alone would refuse every pool beside a guest on another partition.
Left to try: a mark for readers, as `<shareable/>` writers have. Every guest with a backing file would then take one more lease.

## Cost

None.
