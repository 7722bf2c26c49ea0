# T889. A worker that has only a mapping of an image does not keep it

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_one_that_has_only_a_mapping` in `tests/test_image_writers.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

A worker mapped the image and closed its descriptor. Another host was granted the image while it wrote.

## Cause

[R100](R100.md)'s search read only descriptors.

## Fix

It reads the mappings too, of each process that began after the grant. Older ones are part of R100.

## Cost

None.
