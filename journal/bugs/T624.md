# T624. For a held image's path, `status` says free, and a watch says no leader

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_status_and_watches_show_the_holder_of_a_paths_image` in `tests/test_image_paths.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

A host held `--image X`. `who X` said so, but `tenure status X`, the HTTP interface and a watch did not.

## Cause

Those sent the name with no location, so only the lease of that name was looked at.

## Fix

They look the path up, as `who` does. A watch follows each lease that stands for the image, and chooses among them by the same rule.

## Cost

Such a watch counts as several.
