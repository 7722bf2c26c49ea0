# K735. A drain migrates a guest that has since been told to park, or been given a label

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_that_changes_during_a_migration_stays` in `tests/libvirt/drain_stories.py`; `test_one_that_is_being_parked_does_not_migrate` in `tests/test_libvirt_marks.py`
- **Found by:** a tester of 0.5.0

## How it showed

While a drain moved its first guest, `tenure park` was run for the second. That was migrated, powered off at its new host, and was in no list. One that had got `needs` meanwhile went to a host without the label.

## Cause

Each guest was judged once in a round. The mark does not follow a migration, and nothing refused one.

## Fix

The drain looks at the guest just before its migration, and twice a second during it, and calls its own migration off if the guest has changed. The guard refuses any migration of a guest that is marked.

## Cost

A guest that has outlasted `tenure park` cannot migrate until its mark is forgotten.
