# T623. A candidate that only waits for its image is published as the leader

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_waiter_for_an_image_does_not_hold_its_name` in `tests/test_image_paths.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

`tenure elect SPM --image X` waited for X. Observers were told that it led, with its address, though it never ran.

## Cause

That of [T622](T622.md), for any name that starts with a capital, a digit or a slash.

## Fix

That of T622.

## Cost

As there.
