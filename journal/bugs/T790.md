# T790. `maintain --timers` puts the renewal interval back to 1 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_new_timers_keep_the_renewal_interval` in `tests/test_maintained_sizes.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A cluster with `--renew 10` renewed every second afterwards.

## Cause

The new timers were made from the options' defaults.

## Fix

A profile or `--ride-out` keeps the cluster's interval. One that went with `--fence`, which demands it, goes with that.

## Cost

None.
