# T100. Another holder's open passes for a service's mount

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_bystanders_open_takes_over_no_services_mount` in `tests/alone/test_mount_evidence.py`
- **Found by:** a tester of D34's fix
- **Known issue:** A service's mount keeps no lease that names no device if another holder on the host opened that device in the 10 s before, as `parted` does, and has a lease that the mount keeps. Name the lease for the device.

## How it showed

A service mounted a volume for the holder of `vm`. An agent under another lease ran `parted` on the device. The holder was killed, and
`vm` moved with the volume mounted.

## Cause

Any open by another holder, at any time, counted as its mount. A ledger does not tell a mount from another open.

## Attempts

The open must now fall in the 10 s before the daemon first saw the file system, and that must keep a lease which the other holder
still has. This ends the cases that were found, and leaves an open just before the mount.

Left to try is deleting `came_later` from `own_mounts.cc`, which ends them all. Any holder's mount would then keep every older lease
on the host that names no device, unless its own lease names the device. Two tests ask for the opposite:
`test_a_later_holders_mount_keeps_no_lease_of_one_that_has_unmounted` and
`test_a_later_readers_mount_keeps_no_lease_of_one_that_never_opened_it`.

## Cost

Unless its lease names the device, a holder's mount now also keeps others' older leases if the daemon sees it late, as in a container
or after a restart, if the holder opens the device again, or if its lease has no image disks.
