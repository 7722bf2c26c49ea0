# T45. `undefine --remove-all-storage` deletes a volume with no identity that is in use elsewhere

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_an_undefine_does_not_delete_a_volume_that_is_in_use_elsewhere`, `test_the_volume_of_a_transient_guest_is_not_wiped_on_its_own_host` in `tests/libvirt/overwrite_stories.py`; `test_a_transient_guests_lease_guards_its_volume`, `test_so_does_that_of_a_guest_that_has_been_undefined`, `test_a_volume_that_no_lease_stands_for_is_not_rewritten` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

A guest with a `<lease>` ran on beta, and was defined on alpha too. There `vol-delete` was refused, and `undefine --remove-all-storage` deleted the volume. That was a plain file that both hosts saw. For an image on FUSE, `--wipe-storage` also got past the guard, and failed only as the mount cannot truncate.

`vol-wipe` also wiped the file of a transient guest that ran on the same host.

## Cause

Only the saved definitions lead from such a volume to a `<lease>` (`writer_of` in `rewrites.cc`). virsh removes the definition before the volumes, and a transient guest has none.

## Fix

The statuses of running guests are read too, and so is a copy of each definition that has been removed since the host booted. A shared image with no identity is refused, since no lease would keep its writer out: see [V42](V42.md).

## Cost

Without automatic leases, the volume commands are refused for such an image if this host knows no guest of it. A volume of a guest that was undefined here is refused while that guest's `<lease>` is held elsewhere, until its file in `/run/libvirt/tenure/undefined` is removed.
