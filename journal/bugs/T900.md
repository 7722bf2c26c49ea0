# T900. After a rename, status on a host that has left calls a held image free

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_host_that_has_left_goes_by_the_new_name` in `tests/test_renamed_images.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

`[image_names]` was edited on every host, as the manual says. One host had left, and its `status PATH --from-disks` said that an image was free which another held.

## Cause

The note of the daemon's names, which [T841](T841.md) made commands go by, outlived the leave.

## Fix

A daemon that leaves empties that note.

## Cost

None.
