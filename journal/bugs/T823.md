# T823. A reload that names a drive which is not attached yet is refused

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_drive_that_is_not_attached_yet_can_have_any_name` in `tests/test_renamed_images.py`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

`data-8` was named under `[image_names]`, and not attached. Adding `data-10` made every reload fail.

## Cause

[T780](T780.md)'s check took the two absent paths for folders of one mount, whose first name must not change.

## Fix

It leaves out `/dev`.

## Cost

None.
