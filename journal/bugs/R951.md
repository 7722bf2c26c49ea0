# R951. A far array, a short freeze and a silent rollback can hide a grant

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_far_array_is_read_after_a_short_freeze_whatever_the_draw` in `tests/test_shifted_stories.py`
- **Found by:** the sweep of the stories on other seeds
- **Known issue:** With one array far away, a lease can be granted twice if its holder has just lost a second array and was frozen for some seconds, and the third loses acknowledged writes with no connection broken. Mend lost paths promptly.

## How it showed

[Y3](Y3.md)'s story, with a freeze of 3 s, has two holders with `TENURE_SEED_SHIFT=900`. It has not been tried on real processes.

## Cause

Not traced. It may be what Y3's fix leaves.

## Fix

None was tried.

## Cost

None.
