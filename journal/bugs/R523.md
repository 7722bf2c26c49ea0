# R523. A maintenance ignores `--ids` or drops the wills, and a pattern can hide a character

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_more_ids_are_taken_for_as_many_hosts`, `test_more_hosts_are_refused_if_they_would_fit_only_without_wills` in `tests/test_maintained_sizes.py`; `Remains.GiveNoFloorThatWrapsRound` in `src/protocol/admin/remains_test.cc`; `Config.RefusesAPathWithACharacterThatCannotBeSeen` in `src/config/config_test.cc`
- **Found by:** two testers of the operator's tools, by reading

## How it showed

`--ids` did nothing if `--hosts` was unchanged. More hosts on full LUNs could cost the cluster its wills, and so `tenure-ha`. A generation near 2<sup>64</sup> would have wrapped round. A pattern in `[image_disks]` with an invisible character, or a path in `[image_names]` that ended in a blank, silently matched nothing.

## Cause

Each check was missing.

## Fix

`--ids` always counts. The rest are refused.

The testers also saw that a backup GPT header can outlast a format with `--sector-size 4096`. That does no harm, as no protective MBR then lies where tools look for one.

## Cost

None.
