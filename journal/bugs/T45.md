# T45. `undefine --remove-all-storage` deletes a volume with no identity that is in use elsewhere

- **Status:** open
- **Rank:** 2
- **Test:** `test_an_undefine_does_not_delete_a_volume_that_is_in_use_elsewhere`, `test_the_volume_of_a_transient_guest_is_not_wiped_on_its_own_host` in `tests/libvirt/unguarded_stories.py`
- **Found by:** a tester of the fixes for libvirt
- **Known issue:** Without automatic leases, a volume that has no identity is not guarded against `undefine --remove-all-storage`, nor against the volume commands if its guest is transient. Turn on automatic leases, or run `vol-delete` before `undefine`.

## How it showed

A guest with a `<lease>` ran on beta, and was defined on alpha too. There `vol-delete` was refused, and `undefine --remove-all-storage` deleted the volume. That was a plain file that both hosts saw. For an image on FUSE, `--wipe-storage` also got past the guard, and failed only as the mount cannot truncate.

`vol-wipe` also wiped the file of a transient guest that ran on the same host.

## Cause

Only the saved definitions lead from such a volume to a `<lease>` (`writer_of` in `rewrites.cc`). virsh removes the definition before the volumes, and a transient guest has none.

## Attempts

None. The statuses of running guests could be read too. For the undefine, the library would have to remember the definition, or each such image would need a lease by its path.

## Cost

None so far.
