# U7. `tenure doctor` finds no problem on a host that cannot join

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_settings_that_the_daemon_refuses`, `test_the_address_of_a_disk_that_has_been_replaced` in `tests/test_doctor_settings.py`
- **Found by:** the history does not say

## How it showed

The doctor passed a map that named disk 3, a `host_id` beyond the cluster's, a missing `socket_group`, and the address
of a replaced disk. The reproducers failed without the fix.

## Cause

It checked none of those settings, read no marks, and only warned of a `foreign` disk.

## Fix

A new check, `settings`, covers the first three. `disk-identity` reads the marks of the listed disks, so it finds a
replaced or gone one even while the daemon runs with other addresses. A `foreign` disk is a problem.

## Cost

The doctor exits with 1 in more cases.
