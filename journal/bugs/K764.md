# K764. A new lock disk stays read-only on every other host

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_luns_flag_goes_on_every_host_once_it_is_a_lock_disk` in `tests/test_flag_owner.py`
- **Found by:** a tester of 0.5.0

## How it showed

The list covered a blank LUN, and the operator lifted its flag on one host for `tenure disk replace`. The other hosts kept the flag, and ran on two disks.

## Cause

A device's label was judged only at udev's events, and another host's write brings none.

## Fix

Before the daemon opens a disk that has Tenure's flag, it has `tenure-protect` judge it afresh. A first version did that for any protected device, and so put back the flag that the operator had lifted.

A LUN that another host makes a physical volume is [A102](A102.md).

## Cost

None.
