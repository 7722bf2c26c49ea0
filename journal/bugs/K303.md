# K303. A take-back runs as root, so a user takes root's offered image

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_take_back_gives_no_right_to_anothers_offer` in `tests/test_bundles.py`
- **Found by:** a tester who followed other testers' leads, and wrote none of the code

## How it showed

A user offered a name of its own, and took it back with root's offered image as its `image`. It was granted that image.

## Cause

A client may have dropped root since its offer, so a take-back was made in root's name. The image's leases copied that user.

## Fix

A request keeps its true user. `takes_back` is set apart, for just those leases that this client offered.

## Cost

None.
