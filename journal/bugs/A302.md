# A302. A guest migrates while another process on its host writes its image

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_the_guest_does_not_migrate_beside_it` in `tests/test_libvirt_other_writers.py`; `test_a_guest_does_not_migrate_while_another_process_may_write_its_image` in `tests/libvirt/migration_stories.py`
- **Found by:** a reader of the ledger

## How it showed

Under libvirt 9.0, a process on the source had a guest's image open for writing. The guest migrated, and wrote at its destination while that process still could.

## Cause

[S307](S307.md)'s search is made as a lease ends, and a handover ends none.

## Fix

The daemon makes the same search, without the guest's own QEMU, as the guest prepares to leave. The guard refuses the migration if it finds a writer, and names that. [A306](A306.md) is what this leaves.

The libvirt stories' rig kept each LUN open for writing, to stand for udev or multipath, and so had its migrations refused. It now keeps them open only for reading, as those do.

## Cost

A migration begins two walks of `/proc` later, while the guest runs on. As at a lease's end, a process with a file open on a server that hangs counts as a writer of any file.
