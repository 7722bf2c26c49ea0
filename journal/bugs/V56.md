# V56. The deletion of a logical partition gives those in use other identities

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_logical_partition_is_deleted_only_with_its_whole_lun_in_hand` in `tests/test_libvirt_overwrites.py`
- **Found by:** a review of the driver

## How it showed

After `parted rm 5`, which `vol-delete` runs, partition 6 was number 5. A guest on another host would still hold the lease of number 6, so this host could write the same sectors as number 5.

## Cause

A partition's identity has its number, and a DOS table numbers the logical ones by their place in a chain.

## Fix

`vol-delete` of a partition above 4 also takes the pool's device, unless its format is GPT.

## Cost

No logical partition can be deleted while any part of its LUN is in use.
