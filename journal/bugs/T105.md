# T105. Past mounts delay a dead holder's leases

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_past_mounts_device_is_not_opened_for_each_lease` in `tests/slow/test_past_mounts.py`
- **Found by:** a tester of D34's fix

## How it showed

A program had 4,000 leases while 20 volumes were mounted and unmounted. It was killed, and the first lease moved after 53 s.

## Cause

The daemon started a process to probe each device for each lease.

## Fix

Each round asks about each file system once. The reproducer then took 2.4 s.

The test failed once in 13 runs on a shared machine, with 896 opens. Other daemons open every device at each grant, but it was not
shown that they were the cause.

## Cost

None.
