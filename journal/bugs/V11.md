# V11. A lease that is gained in a pause does not follow a migration

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_lease_that_was_gained_in_a_pause_stops_a_migration` in `tests/test_libvirt_guards.py`; `test_a_guest_that_gained_a_lease_in_a_pause_migrates_only_after_a_resume` in `tests/libvirt/snapshot_stories.py`
- **Found by:** the history does not say

## How it showed

A paused guest had a snapshot and migrated, and a third host got the overlay in between. Both tests failed without the fix.

## Cause

The new lease was neither offered nor in libvirt's state, and the hook checked only the state's leases.

## Fix

The hook refuses the migration if the source holds any of the guest's exclusive leases that the state lacks.

## Cost

Such a guest must be resumed before it migrates.
