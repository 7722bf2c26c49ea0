# T8. A failed write to a shareable disk lands after a migration

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_failed_write_to_a_shareable_disk_does_not_land_after_the_migration` in `tests/libvirt/switch_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

[V2](V2.md)'s story, with the stalled disk marked `<shareable/>` and automatic leases. The writers were source, destination, source, destination.

## Cause

Only offers are drained for, and a share is never offered.

## Fix

For each such disk the guest has an exclusive lease that is named by its UUID and the disk's target, and names that disk's array. It is handed over like any other. The test is the story that found it, which failed 2 of 2 times before.

## Cost

One more lease for each shareable disk. Such a guest cannot migrate while that array cannot drain.
