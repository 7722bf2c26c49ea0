# R950. The test of growth fails if two claims of one host ID both lose

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_cluster_grows_past_its_format_while_a_lease_is_held` in `tests/test_growth.py`
- **Found by:** CI

## How it showed

Three hosts that started together on three open IDs got the IDs 1, 2 and 36. The test expects the fourth host to open the spare ones.

## Cause

Two of them claimed one ID in the same millisecond. Claims that overlap can both lose, and the ID then rests for a fence time. So the last host found none free, and rightly opened more.

## Fix

The three hosts join one at a time. The test asserts what it did.

The whole suite then ran on a build in which one of every group of hosts that start together loses its first claim. The old form of this test failed, and no other.

## Cost

A few seconds in that test.
