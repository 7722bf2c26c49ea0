# D6. A file system stays mounted after its lease has moved

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_file_system_that_a_command_left_mounted_keeps_the_lease`, `test_a_file_system_that_a_program_left_mounted_keeps_the_lease`, `test_the_mount_keeps_the_lease_when_the_keeper_is_killed`, `test_the_mount_is_remembered_when_its_holders_unit_has_gone` in `tests/alone/test_left_mounts.py`
- **Found by:** the review of release 0.2.0

## How it showed

A command failed between `mount` and `umount`. The lease moved, and the later `umount` overwrote the next holder's write. That
reproducer now passes.

## Cause

A mount is no process, and Linux does not record who made it.

## Fix

Linux does ask a cgroup's device program before it opens a device for a mount. So the daemon gives each holder's cgroup one that
only keeps a ledger, and a lease waits for the file systems on the devices that were opened under it. The kernel has the ledger, so
a restart loses nothing. An empty twin cgroup keeps it when systemd removes the holder's. With the twin named as a holder's cgroup,
its test failed 3 times in 12 beside older daemons, which remove such cgroups when they are empty. Renamed, it passed 14 times in 14.

A login or `systemd-mount` mounts from another cgroup. For those, the keeper of `tenure run` (D7) waits for what became writable
during the command. `run` itself exits, since its caller may be the one to unmount.

A mount namespace for each run was rejected. Services would see an empty folder where the command had mounted something, and where
mounts do not propagate, each run would pin every other lease's file system. So was waiting for every mount that is newer than a
grant: one mount by an administrator would keep the lease of every older holder. D32 made the rule stricter.

## Cost

A holder that means to leave something mounted must name no image disks, or it keeps its lease. A script that names no device also
keeps it for a file system that somebody else mounted while it ran, and says how to end that wait. Each holder has a second cgroup
and a small BPF program.
