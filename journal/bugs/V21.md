# V21. A backing file that libvirt is not told of gets its lease late, or never

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_nor_is_the_base_that_only_a_network_disks_header_names` in `tests/libvirt/unnamed_plug_stories.py`; `test_a_disk_whose_base_cannot_be_found_is_refused` in `tests/test_libvirt_overwrites.py`
- **Found by:** the history does not say

## How it showed

An image that another guest writes could be plugged in read-only, as a medium, as a backing file or as a network disk, and the array and the cache mode of such a disk were not checked.

## Cause

At a plug, libvirt tells the lock driver only the MD5 of a writable local disk's path, and it has no hook.

## Fix

[V20](V20.md)'s preloaded library reads the XML of each plug, change of medium and block copy before libvirt does. It makes a start's checks, takes the leases, and follows the headers of qcow2 files.

A chain that cannot be followed to its end is refused: a network disk or a volume with no known path in a format that can have a base, a file that root cannot read, and a header that names a network disk. The remedy is to name the chain in `<backingStore>`, and QEMU then opens nothing else. At a start libvirt follows the chains itself, so only the network disk is refused. A guest that already runs with one can migrate, and the doctor names it.

## Cost

Each plug runs a helper, and is refused for its array or its cache mode as a start is. A qcow2 network disk needs `<backingStore/>` even if it has no base.
