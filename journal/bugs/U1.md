# U1. `disk repair` and `maintain` overwrite a file system on a LUN that was once ours

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_an_array_that_was_declared_gone_comes_back_reused`, `test_the_repair_is_run_on_a_host_that_still_has_the_old_address`, `test_maintenance_leaves_it_alone` in `tests/test_reused_luns.py`
- **Found by:** the history does not say

## How it showed

A LUN that had been declared gone or replaced got an ext4 file system, and `tenure disk repair` wrote all over it. The
first two tests failed without the fix. `tenure maintain` had no check at all.

## Cause

The header is at sector 4,352, which `mkfs` leaves standing, and a disk with our header was not examined further.

## Fix

Both commands refuse a disk whose first 256 sectors hold anything that Tenure did not write, whatever its header says.
`format` already did. An upgraded disk has format 1's tables and the upgrade's probes there, which
`starts_with_other_data` recognises. `maintain` does not examine a disk whose format 1 header still stands, as that lies
in sector 0.

## Cost

After a stray partition table or signature, `maintain` and `disk repair` refuse that disk until its first MiB is zeroed.
Data that leaves the first 128 KiB as Tenure wrote it is still not seen.
