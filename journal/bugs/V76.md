# V76. An unplug while the daemon is away keeps the image's leases

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_an_unplug_waits_for_a_daemon_that_is_away` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of libvirt

## How it showed

`tenured` was away for 5 s during `detach-disk`, `blockjob --pivot` or `--abort`. The command succeeded, and no other guest could have the old image until that QEMU exited.

## Cause

The release failed at once. libvirt only logs that, and never tries again.

## Fix

Each release of an image's leases first waits for the daemon, for as long as it has to come back. So do those after a change of medium, a failed plug and a snapshot. A later retry was not used, as it could race a plug of the same image.

## Cost

Such a command can take 30 s longer while the daemon is away. If libvirtd is also killed in that wait at the end of a block job, it loses the guest as in [V49](V49.md).
