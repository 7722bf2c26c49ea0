# K11. Status and the doctor call the cluster healthy while a peer lacks an array

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_health_names_a_host_that_has_lost_its_path_to_an_array`, `test_health_names_a_host_whose_writes_an_array_refuses` in `tests/test_cluster_health.py`
- **Found by:** the history does not say

## How it showed

One host had lacked an array for 15 s, and a peer said `healthy: 3 of 3 disks are ok`. An operator who then stops a second array resets that host.

## Cause

Health was only this host's view of the disks.

## Fix

Each pulse names the disks that do not take its host's writes. The disks that it has *in use* would not do, as they include one that answers and is read-only.
Health is `degraded` while any other host lacks a disk or is silent, and names those hosts, also under `--host`. The doctor has the check `peers`, and an alert names the host.

## Cost

A pulse has one more byte. The news comes with the host's next renewal after it has found the disk silent for 3 s.
