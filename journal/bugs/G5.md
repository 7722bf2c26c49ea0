# G5. Fault tests were weakened, and not restored

- **Status:** fixed
- **Rank:** 5
- **Test:** `Generators.ChaosAsksForEveryLeaseBeforeItsLastPowerCut` in `tools/judge/generators/generators_test.cc`; `test_starved_arrays_reset_nobody`, `test_starved_arrays_meet_their_targets` in `tests/slow/test_sick_rows.py`
- **Found by:** the history does not say

## How it showed

[The record of changed tests](../test-changes.md) rated nine changes as looser.

## Cause

Each was made to save time or memory, or to pass after a change of the product.

## Fix

| Test | Now |
| --- | --- |
| `starved` ran at 100 hosts, not 800 | The slow suite runs it at 800, with the same queue and targets. It resets nobody, and misses a target that 100 hosts meet: see [O7](O7.md). CI still runs only 100. |
| `chaos` cut the power of hosts that had joined, which would free a stuck lease | The other hosts first take every lease, with no cut. The old cut and sweep follow unchanged. |
| `cut_off_holder`, `Request::doom`, `TellsOfWritesThatFailUntilOneSucceeds`, `kLongestDelay`, the end of a seed, the black box's process IDs and its mix of faults, and Spin's `forget_claim` | [Restored](../test-changes.md#restored-since) in `0541cdf`. They were not run again for this file. |

## Cost

Four tests of chaos on real processes each take 31 s longer.
