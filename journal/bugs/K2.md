# K2. A command is granted a running guest's LUN

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_running_guest_keeps_a_command_out`, `test_a_command_keeps_a_guest_out_until_it_ends`, `test_a_file_on_a_server_has_one_lease_too`, `test_an_offer_keeps_the_image_for_its_taker` in `tests/test_images.py`
- **Found by:** the review of release 0.3.0

## How it showed

A guest ran on `/dev/mapper/vm17`. On another host, `tenure who /dev/mapper/vm17` said `free`, and `tenure run /dev/mapper/vm17 -- dd` wrote to it.

## Cause

Only libvirt's library took the lease of an image's identity. To every other client a path was just a name.

## Fix

The daemon takes the same leases for any request that names an image, or is named for one. See [the journal](../one-lease-for-an-image.md).

## Cost

A name that starts with `/` costs the client a `stat`. An image costs a read of sysfs, and a second read of the disks if it has marks.
