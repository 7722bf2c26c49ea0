# V24. `save`, `dump` and the pool commands overwrite an image that another guest writes

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_neither_memory_nor_a_pool_goes_over_an_image_in_use`, `test_a_volume_group_is_not_deleted_whole` in `tests/test_libvirt_overwrites.py`; `test_no_command_overwrites_a_lun_that_another_guest_writes`, `test_a_pool_is_neither_built_on_a_lun_in_use_nor_deleted_from_it` in `tests/libvirt/overwrite_stories.py`
- **Found by:** reading libvirt's source for the kind of [T41](T41.md)

## How it showed

`save`, `dump` and a snapshot's memory went to whatever path was given, another guest's LUN included. `pool-build` went ahead on such a LUN too, and `pool-delete` had no guard either.

## Cause

libvirtd does that work itself, with no word to the lock driver.

## Fix

The preloaded library has the leases held for those calls, as for [V20](V20.md). A new volume in a disk, logical or ZFS pool takes shares of the pool's devices. Deleting a logical pool is refused: it runs `vgremove -f`, and a stopped pool shows none of its volumes.

## Cost

Those commands need `tenured`, unless the file is new. Logical and ZFS pools were tested only with made-up XML.
