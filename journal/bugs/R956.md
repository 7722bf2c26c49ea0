# R956. A guest with no mark outlasts its lease if the keeper is killed

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_guest_that_has_no_mark_keeps_the_lease_of_a_killed_keeper` in `tests/test_started_guests.py`
- **Found by:** a tester of the fixes, as a lead, and the fixer of [T1142](T1142.md)
- **Known issue:** SIGKILL of `tenure-keeper` frees the lease of `tenure run vm -- virsh start vm` under its guest, if the guest has since been reverted or `tenure run` lacked `CAP_SYS_RESOURCE`. Use Tenure's lock manager for libvirt's guests.

## How it showed

Another host got the lease while the guest wrote. `tenure run` had said that the daemon keeps the leases.

## Cause

Such a QEMU has no mark, so only the keeper follows it. Before [T1082](T1082.md)'s fix, `tenure run` did that itself, and it was a kill of `tenure run` that freed the lease. A kill of the keeper alone did not.

## Fix

None was tried. T1082's fix stays, as it closed ways that needed only a Ctrl-C.

## Cost

None.
