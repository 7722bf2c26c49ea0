# V3. The default cache mode loses writes

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_cache_mode_that_loses_writes_is_refused` in `tests/test_libvirt_guards.py`; `test_a_guest_whose_writes_would_stay_in_the_cache_does_not_start`, `test_nor_does_one_that_would_read_pages_which_cannot_be_dropped` in `tests/libvirt/late_write_stories.py`; `test_a_guest_that_returns_reads_what_another_host_wrote` in `tests/libvirt/image_stories.py`
- **Found by:** the history does not say

## How it showed

A guest that returned to a host wrote back a stale page. One with `cache='unsafe'` migrated with its last writes in the source's cache. The first had been mended by dropping the cache at each start, but not for pages that a program has mapped. The second, the mapped case and the quick test failed without the fix.

## Cause

Only the doctor looked at the cache mode.

## Fix

A guest neither starts nor arrives with `cache='unsafe'`, or a cached `<shareable/>` disk, unless the image is a local file. For a block device that it writes through the cache, `mincore` must show that the drop left no page. The mode of a disk that is being plugged in is checked too: see [V21](V21.md).

## Cost

Such guests need `cache='none'`, and one that already runs cannot migrate to an upgraded host. The look at the cache takes time in proportion to the device's size, and only for cached modes.
