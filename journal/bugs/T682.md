# T682. A released share keeps its image while the client has another share of that name

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_client_shares_one_image_under_one_name` in `tests/test_aliases.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A client shared one name with two images, and released the first. Its writers were refused until the second had gone too.

## Cause

A release has only the name and the generation, which the two shares have in common.

## Fix

The second image is refused.

## Cost

Such a program needs a name, or a client, for each image.
