# R106. An image that has aliases cannot be handed over

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_file_is_handed_over_with_its_aliases`, `test_so_is_one_that_was_offered_with_a_name` in `tests/test_image_paths.py`
- **Found by:** its author, on a rerun of K303's case. It was in no release.

## How it showed

`--image FILE --take` was told that the lease had moved on, while its offer was open.

## Cause

The giver [tied](../tied-offers.md) each alias to the path that its client used, and the presenter looked for a tie to the identity lease.

## Fix

Both use the identity lease.

## Cost

None.
