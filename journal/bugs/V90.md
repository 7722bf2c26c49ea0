# V90. Just after a pivot, a `<shareable/>` disk can lack its handover lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_save_just_after_a_shareable_disks_pivot_lacks_no_lease` in `tests/test_libvirt_shareable_disks.py`; `test_a_guest_runs_on_one_host_at_a_time` in `tests/test_libvirt_own_lease.py`
- **Found by:** tests of [V85](V85.md)'s fix

## How it showed

With real guests, a save 2 to 8 s after the pivot was refused in 10 of 10 runs, and a paused migration in 3 of 3. After a plug, the destination of a live migration took the handover lease afresh in 10 of 18 runs.
No late write was shown. The test shows only the save.

## Cause

By reading. The pivot ends the lease, and the guard of a save does not take it again, as that of a migration does. A hook that is still running for an earlier plug judges by its own old list of disks,
and releases the lease after the migration's guard has taken it.

## Fix

Each guest has [one lease of its own](../guest-lease.md), which nothing releases before its exit. The handover leases of each disk are gone.

## Cost

One more lease for each guest. A plug or a copy that adds an array to a guest with a `<shareable/>` disk takes one drain more.
