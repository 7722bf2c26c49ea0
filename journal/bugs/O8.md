# O8. A takeover gives way to itself

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_takeover_does_not_give_way_to_itself` in `tests/slow/test_crowded_arrays.py`
- **Found by:** the history does not say

## How it showed

On `slow-restarts` at 800 simulated hosts, `f5355df` moved 61 of 75 leases in 60 s, and the rest at 81 s.

## Cause

A bid dropped its hurry before it waited for a rival claimant, so its own polls gave way to the takeover.

## Fix

`0541cdf` reworked [who hurries in a takeover](../storms.md). Seeds 1 and 2 take 57.8 and 59.2 s. The case was seen to fail at `f5355df`. The time that a restart itself costs is P6, and that of a bout of errors is [O5](O5.md).

## Cost

None known.
