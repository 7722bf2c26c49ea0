# T1041. Status leaves out an image if its host holds another by the same path

- **Status:** open
- **Rank:** 3
- **Test:** `test_status_has_a_row_for_each_image_behind_a_link` in `tests/test_relinked_status.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code
- **Known issue:** If a host holds two images through one link that was changed in between, `tenure status` shows only one. Take each image by its own path.

## How it showed

A host held an image through a link. The link was pointed at another file, which it took too. Status had one row, where 0.4.0 has two.

## Cause

`by_images` takes rows with one path and host for aliases of one image.

## Fix

None was tried.

## Cost

None.
