# T43. A backup overwrites another guest's image that it reaches by another path

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_backup_does_not_overwrite_an_image_in_use` in `tests/libvirt/unguarded_stories.py`
- **Found by:** a tester of the fixes for libvirt
- **Known issue:** `virsh backup-begin --reuse-external` takes only the lease of its target's path, unless that is in `/dev` or beside the guest's images. So it can overwrite an image that another guest writes by another path. Let libvirt make a new target.

## How it showed

A backup to the image of a guest on another host was refused. By a link in another folder it succeeded, and the two hosts wrote in turns.

## Cause

As for [T41](T41.md): the library does not stand in front of `virDomainBackupBegin`.

## Attempts

None. The library could treat each target and scratch file in the backup's XML as a plug.

## Cost

None so far.
