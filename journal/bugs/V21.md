# V21. A backing file that libvirt is not told of gets its lease late, or never

- **Status:** open
- **Rank:** 2
- **Test:** `test_nor_is_the_base_that_only_a_network_disks_header_names` in `tests/libvirt/unnamed_plug_stories.py`
- **Known issue:** A backing file that only a network disk's header names gets no lease, and one that Tenure cannot find at a hot-plug gets it too late to refuse. Name every backing file in `<backingStore>`, and run `tenure doctor` after a plug.

## How it showed

An image that another guest writes could be plugged in read-only, as a medium, as a backing file or as a network disk, and the array and the cache mode of such a disk were not checked.

## Cause

At a plug, libvirt tells the lock driver only the MD5 of a writable local disk's path, and it has no hook.

## Attempts

[V20](V20.md)'s preloaded library now reads the XML of each plug, change of medium and block copy before libvirt does. It makes a start's checks, takes the leases, and follows the headers of qcow2 files. That closed all the cases above: see the other stories in that file, `test_an_image_that_another_guest_writes_cannot_be_plugged_in_read_only` and `tests/test_libvirt_preload.py`.

What is left is a base that neither the XML nor a qcow2 file that root can read names, and a volume whose path only libvirtd knows. For a network disk, libvirt never learns of that base, so it has no lease at a start either. A fix that is left to try is to ask `qemu-img info`, with the disk's secrets. Refusing each such disk would stop guests that have no base at all.

## Cost

Each plug runs a helper. A plug is now refused for its array or its cache mode, as a start is.
