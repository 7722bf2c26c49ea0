# T44. `vol-resize` without `--shrink` truncates a raw volume in use that has grown elsewhere

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_resize_from_an_old_size_does_not_truncate_a_volume_in_use` in `tests/libvirt/unguarded_stories.py`
- **Found by:** a tester of the fixes for libvirt
- **Known issue:** `virsh vol-resize` of a raw volume takes no lease without `--shrink`, and goes by the size that this host last saw. So it can cut off a volume that a running guest has grown. Run `virsh pool-refresh` first.

## How it showed

A guest on beta grew its disk from 16 to 64 MiB with `blockresize`. On alpha, `vol-resize 16M --delta` succeeded and left 32 MiB, while the guest ran. With `--shrink` a resize was refused, and once alpha had looked at the volume again the same command left 80 MiB. The volume was a plain file that both hosts saw.

## Cause

[V20](V20.md)'s library guards a resize only if it has the flag for a shrink. libvirt wants that flag only below the size in its pool's cache, and then truncates the file.

## Attempts

None. The library could guard every resize that libvirtd does itself.

## Cost

None so far.
