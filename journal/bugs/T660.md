# T660. An image's generations fall if only its alias was in the way

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_its_generation_is_from_after_its_wait` in `tests/test_aliases.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

In a rolling upgrade, an upgraded host waited for an image that two older ones had in turn. It wrote last, under the lowest generation, and `who` had named it all along.

## Cause

It won the new identity at once, which older hosts never take, and kept it while it waited for the alias.

## Fix

A call with images keeps nothing while it waits. It waits for the one lease in its way, and then makes one attempt at the rest. If that fails, it starts again.

## Cost

A call for several busy images is granted only when all are free at once, so calls for one can pass it.
