# R50. Status from the disks shows no host as cordoned

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_cordoned_host_keeps_its_leases_and_takes_no_more` in `tests/test_cordons.py`
- **Found by:** a check of the promises

## How it showed

After `tenure cordon h1`, `tenure status --json --disk ...` said `"cordoned": false` for that host.

## Cause

Only the daemon read the list.

## Fix

Both use `CordonList`.

## Cost

A look at the disks reads 32 KiB more from each.
