# K508. 200 `tenure lost` at once take 6 GiB, and reset a `quick` host

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_roots_lists_of_lost_leases_count_as_open_reports` in `tests/test_user_limits.py`
- **Found by:** a tester of limits under load, who wrote none of the code

## How it showed

With 60,000 lost leases, none of 200 lists was refused, and the daemon was silent until its watchdog fired.

## Cause

Root's lists had no limit, and each built a copy of its own.

## Fix

A list that names no lease, and not just one host ID, counts among the host's 64 open reports. They take turns and share their reads, as statuses do since [K307](K307.md).

## Cost

The 65th at once is refused.
