# T1041. Status leaves out an image if its host holds another by the same path

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_status_has_a_row_for_each_image_behind_a_link` in `tests/test_relinked_status.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A host held an image through a link. The link was pointed at another file, which it took too. Status had one row, where 0.4.0 has two.

## Cause

`by_images` took rows with one path and host for aliases of one image.

## Fix

They must also have one process. [R171](R171.md) is the rest.

## Cost

None.
