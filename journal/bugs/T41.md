# T41. A plain `virsh blockcopy` overwrites another guest's image that it reaches by another path

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_plain_block_copy_does_not_overwrite_an_image_in_use` in `tests/libvirt/overwrite_stories.py`; `test_an_image_that_a_guest_gains_is_known_by_any_path`, `test_one_that_libvirt_does_not_name_is_refused` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

A guest on beta wrote an image. On alpha, `blockcopy --reuse-external --raw` to a link to it succeeded, and the two hosts wrote in turns. The same command with `--transient-job` was refused.

## Cause

virsh makes a plain copy with `virDomainBlockRebase`, and [V20](V20.md)'s library stands only in front of `virDomainBlockCopy`. The driver passes only the MD5 of the path, and `search_for_image` does not find it. So no identity lease is taken.

## Fix

Whatever the command, libvirt calls `virDomainLockImageAttach` before a running guest may open an image. The preloaded library now stands in front of that, and adds the image's path to the driver's list as a resource that is no lease (`preload/naming.cc`). So the client library checks the array and takes the identity lease of every file and device that a guest gains. If no path comes and none is found, it refuses.

Reading libvirt's source showed more calls that write to a path of the client's choice. They are in [V24](V24.md).

## Cost

It relies on three functions that are private to libvirt. If a later libvirt stops calling them, an image that is neither in `/dev` nor beside the guest's others is refused.
