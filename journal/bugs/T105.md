# T105. Past mounts delay a dead holder's leases

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_past_mounts_device_is_not_opened_for_each_lease` in `tests/alone/test_mount_evidence.py`
- **Found by:** tests of D34's fix

## How it showed

A program had 4,000 leases while 20 volumes were mounted and unmounted. It was killed, and the first lease moved after 53 s.

## Cause

The daemon started a process to probe each device for each lease.

## Fix

Each round asks about each file system once. The reproducer then took 2.4 s.

The test first counted every daemon's opens, and so failed twice in 14 runs on a shared machine. Its daemon now has a device node of its
own, and only the opens through that count.

## Cost

None.
