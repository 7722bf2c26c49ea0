# K202. `tenure run --shared F --shared-image F` ends another reader's share

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_call_may_not_know_two_leases_by_one_name` in `tests/test_bundles.py`
- **Found by:** a tester who followed other testers' leads, and wrote none of the code

## How it showed

With a relative path, the command released the image twice and the name never. Another host's writer then ran beside the first reader.

## Cause

That of [K201](K201.md).

## Fix

That of K201: the command exits with 2, and takes nothing.

## Cost

None.
