# V50. A logical volume that is not active here counts as a local file

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_volume_that_is_not_active_here_is_not_taken_for_a_local_file` in `tests/test_libvirt_overwrites.py`
- **Found by:** a review of the driver

## How it showed

The guard let a command on such a path go ahead with no lease. A pool lists a volume until it is refreshed, and `lvremove` needs no device. It was not tried with LVM.

## Cause

A path that is missing was judged by the file system that it would lie in, and `/dev` is local.

## Fix

A command that would write a missing path in `/dev` is refused.

## Cost

The volume must be activated before it is deleted.
