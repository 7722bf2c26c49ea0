# T681. A user fills the host with shares of one name and many images

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_each_alias_of_a_shared_image_takes_a_place` in `tests/test_user_limits.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A user shared one name with 1,023 images. Root was granted 3 of 1,000 free names.

## Cause

A bundle was charged once for its name, however many companions later shares added.

## Fix

Each companion counts. A second image under one name is [refused](T682.md).

## Cost

None.
