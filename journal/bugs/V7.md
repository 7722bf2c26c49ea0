# V7. Two paths to one image get two leases

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_two_paths_to_one_image_keep_each_other_out`, `test_two_paths_to_one_lun_keep_each_other_out` in `tests/libvirt/image_stories.py`; `test_two_paths_and_two_keys_lead_to_one_lease` in `tests/test_libvirt_images.py`
- **Found by:** the history does not say

## How it showed

A link to an image, or a doubled slash, started a second writer. The reproducer already passed when it was taken in, so its story was not seen to fail here.

## Cause

An automatic lease is named by the path as it is spelt.

## Fix

Each image also has a lease that is named by its identity: see [the journal](../guests-images.md), and [N5](N5.md) for network disks and parts of LUNs.

## Cost

Two leases for each disk.
