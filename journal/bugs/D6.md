# D6. A file system stays mounted after its lease has moved

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_file_system_that_a_command_left_mounted_keeps_the_lease`, `test_a_mount_of_another_device_holds_up_no_command_that_names_its_own`, `test_a_file_system_that_a_program_left_mounted_keeps_the_lease` in `tests/alone/test_page_cache.py`
- **Found by:** the review of release 0.2.0
- **Known issue:** A file system that stays mounted does not keep the lease of a program that uses a library, nor that of a `tenure run` whose keeper is killed or whose command names only other devices. Mount under `tenure run`, name the device in the command, and unmount when the unit stops.

## How it showed

A command failed between `mount` and `umount`. The lease moved, and the later `umount` overwrote the next holder's write.

## Cause

A mount is no process, and Linux does not record who made it.

## Attempts

Fixed for `tenure run`: its keeper (D7) waits for the file systems that became writable during the command, until the device is no
longer claimed. That covers lazy unmounts, and a run that is killed.

A mount namespace for each run was rejected. Services would see an empty folder where the command had mounted something, and where
mounts do not propagate, each run would pin every other lease's file system.

What is left is a library's caller, a keeper that is killed, and a command that names one device and mounts another. The daemon
could wait for every mount that is newer than a grant, but then one mount by an administrator would keep the lease of every older
holder on the host.

## Cost

A script that names no device also waits for a file system that somebody else mounted while it ran. Its message says how to end
that wait.
