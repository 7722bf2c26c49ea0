# V4. A backing file can be written under a running guest

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_the_old_image_stays_guarded_after_a_snapshot_and_a_migration`, `test_a_commit_does_not_rewrite_the_base_of_another_running_guest` in `tests/libvirt/snapshot_stories.py`; `test_readers_share_an_image_and_keep_a_writer_out` in `tests/test_libvirt_images.py`
- **Found by:** the history does not say

## How it showed

After a snapshot and a migration, a third host started the old definition on the base. A block commit wrote into a sibling's base. The reproducer already passed when it was taken in, so its story was not seen to fail here.

## Cause

A guest had a lease only on the top of each writable disk.

## Fix

Each backing file and read-only disk has a share, and a commit exchanges it for the exclusive lease: see [the journal](../guests-images.md). Backing files that are network disks now have one too ([N5](N5.md)).

## Cost

Up to two more leases for each such image, and about 4 s more for a snapshot.
