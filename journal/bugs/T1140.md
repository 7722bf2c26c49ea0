# T1140. A failed `tenure run` whose lease ends in a running guest's UUID hangs

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_libvirtd_is_asked_only_after_a_failure_that_may_have_left_a_start` in `tests/test_started_guests.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

`tenure run backup/UUID -- virsh ...` failed, and kept its lease for as long as that guest ran.

## Cause

[T1082](T1082.md)'s fix asks `virsh domid` about a lease's last part, and knows the guests that run only by their names. virsh also takes a UUID.

## Fix

It does not ask about a UUID, unless a defined guest has that for its name.

## Cost

None.
