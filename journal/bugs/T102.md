# T102. Unmounting an old read-only file system keeps leases

- **Status:** open
- **Rank:** 3
- **Test:** `test_nor_after_a_lazy_unmount`, `test_an_older_read_only_one_that_lives_on_in_a_container_keeps_none` in `tests/alone/test_mount_evidence.py`
- **Found by:** a tester of D34's fix
- **Known issue:** After `umount -l` of a read-only filesystem other than ext4 or EROFS, the host's leases that name no device wait until its last user has closed it. End that user.

## How it showed

A read-only ext4 was unmounted while a container had a copy. A release of an unrelated lease waited for it.

## Cause

One that had left the table was taken for writable, and so for remounted.

## Attempts

T101's fix ends that for ext4 and EROFS, and for XFS, F2FS and Btrfs while any process's table has them. Of one that is in no table,
nothing shows the state. Taking it for unchanged would miss a remount just before a lazy unmount, which gives two writers.

## Cost

None.
