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

The test needs a machine with no other daemon, since each grant opens every device. It failed twice in 14 runs on a shared one, where
an unused loop device then got 1,760 opens in 4 s.

## Cost

None.
