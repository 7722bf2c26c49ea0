# R723. A seed did not restart daemons that gave way to a late maintenance

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_hosts_join_after_a_frozen_maintenance_has_woken_and_ended` in `tests/test_past_seeds.py`
- **Found by:** CI's seeds

## How it showed

At `edc6173f`, seed 12407 made "no progress after maintenance".

## Cause

The fault was the simulator's. A frozen run of maintenance woke 30 s after another had ended. Hosts now wait out their probation before they claim an ID, so none had joined, and the run went through.
Every daemon gave way and exited, as it should. systemd would have started them again, but the seed did not.

## Fix

If a frozen run has ended well meanwhile, the seed restarts the hosts that gave way to it, once. They must then join, with that run's timers.

## Cost

None.
