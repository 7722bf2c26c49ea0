# T841. After a refused edit of `[image_names]`, status from the disks calls a held image free

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_folder_keeps_its_name_until_its_host_leaves` in `tests/test_renamed_images.py`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

`status PATH --from-disks` said free, and `lost PATH` listed nothing.

## Cause

Those commands went by the file, and the daemon by its old names.

## Fix

They go by the daemon's note too.

## Cost

None.
