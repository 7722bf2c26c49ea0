# T43. A backup overwrites another guest's image that it reaches by another path

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_backup_does_not_overwrite_an_image_in_use` in `tests/libvirt/overwrite_stories.py`; `test_a_backup_holds_its_target_until_it_ends` in `tests/libvirt/overwrite_stories.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

A backup to the image of a guest on another host was refused. By a link in another folder it succeeded, and the two hosts wrote in turns.

## Cause

As for [T41](T41.md): the library does not stand in front of `virDomainBackupBegin`.

## Fix

[T41](T41.md)'s. libvirt 9.0 allows only files and devices as a backup's targets.

## Cost

libvirt deletes a scratch file that it made before it releases the lease. The file's identity has gone by then, so that lease stays until QEMU exits.
