# T1141. With `VIRSH_DEBUG` set, a run's lease outlasts its guest for good

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_start_that_fails_frees_the_lease_even_after_a_second_signal` in `tests/test_started_guests.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

`tenure run vm1 -- virsh start vm1` kept its lease after the guest had ended.

## Cause

[T1082](T1082.md)'s fix took any digit in virsh's output for an ID, and the lines for debugging have the guest's name.

## Fix

Only a line that is a number counts. The tests' stand-in for virsh prints such a line too.

## Cost

None.
