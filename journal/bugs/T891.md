# T891. A late take-back of an image that was taken is busy, and not outdated

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_late_take_back_of_an_image_is_outdated` in `tests/test_aliases.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

25 s after the offer was taken, the giver's take-back was busy, or waited.

## Cause

The daemon had dropped the bundle's other leases, and asked for them afresh.

## Fix

Once the host's offer has closed, a take-back looks for it on the disks, as any presenter does.

## Cost

None.
