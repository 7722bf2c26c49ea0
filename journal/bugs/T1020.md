# T1020. A suspended guest whose image disk is away is published again, and booted if its host dies

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_one_that_is_suspended_has_no_definition_though_it_cannot_drain` in `tests/test_libvirt_pauses.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, after a restart of libvirtd or `virsh desc --live`. It is what [T894](T894.md)'s fix left.

## Cause

The publisher took an offer that had not opened for one that keeps the guest off the list, and the watcher withdraws only once.

## Fix

The publisher waits while a suspended guest's offer has not opened, by the watcher's own test.

## Cost

Meanwhile it reads that lease's status twice a second.
