# V90. Just after a pivot, a `<shareable/>` disk can lack its handover lease

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_save_just_after_a_shareable_disks_pivot_has_its_handover_lease` in `tests/test_libvirt_shareable_disks.py`
- **Found by:** a tester of [V85](V85.md)'s fix
- **Known issue:** For some seconds after the pivot of a `<shareable/>` disk, a save or a paused migration is refused. If another disk was plugged in during the last minute, a live migration can then drain that disk's array before the guest has stopped, so a failed write of the source's might land after the switch. Wait a minute after such a pivot, and resume a guest that was paused meanwhile.

## How it showed

With real guests, a save 2 to 8 s after the pivot was refused in 10 of 10 runs, and a paused migration in 3 of 3. After a plug, the destination of a live migration took the handover lease afresh in 10 of 18 runs.
No late write was shown. The test shows only the save.

## Cause

By reading. The pivot ends the lease, and the guard of a save does not take it again, as that of a migration does. A hook that is still running for an earlier plug judges by its own old list of disks,
and releases the lease after the migration's guard has taken it.

## Fix

None has been tried.

## Cost

None.
