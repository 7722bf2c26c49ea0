# T44. `vol-resize` without `--shrink` truncates a raw volume in use that has grown elsewhere

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_resize_from_an_old_size_does_not_truncate_a_volume_in_use` in `tests/libvirt/overwrite_stories.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

A guest on beta grew its disk from 16 to 64 MiB with `blockresize`. On alpha, `vol-resize 16M --delta` succeeded and left 32 MiB, while the guest ran. With `--shrink` a resize was refused, and once alpha had looked at the volume again the same command left 80 MiB. The volume was a plain file that both hosts saw.

## Cause

[V20](V20.md)'s library guards a resize only if it has the flag for a shrink. libvirt wants that flag only below the size in its pool's cache, and then truncates the file.

## Fix

Every resize that libvirtd does itself takes the volume's leases. libvirtd is then made to look at the volume again, so it works from the true size.

## Cost

`vol-resize` no longer grows a raw volume that is in use, as was already so for other formats. `blockresize` does.
