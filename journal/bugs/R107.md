# R107. A lease with a name guards no image that is spelt as in `rbd:pool/vm`

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_name_does_not_guard_an_image_in_qemus_old_spelling` in `tests/test_aliases.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

`tenure elect job --image nbd:HOST:PORT:exportname=vm` was granted, and wrote beside the holder of that disk's URL.

## Cause

Those words were taken for a path that leads nowhere, for which a named lease takes only its name.

## Fix

A missing path with a colon before any slash is refused.

## Cost

None.
