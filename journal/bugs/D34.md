# D34. A mount that nothing shows to be a holder's

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_mount_from_another_cgroup_keeps_a_lease_that_names_no_device` in `tests/alone/test_left_mounts.py`; `test_a_services_mount_keeps_the_lease`, `test_so_does_a_remount`, `test_it_keeps_that_of_a_command_of_one_program`, `test_it_keeps_that_of_a_holder_that_died_while_no_daemon_ran`, `test_a_kind_that_nothing_lists_keeps_the_lease_from_a_container`, `test_it_keeps_the_lease_after_a_lazy_unmount_and_a_restart` in `tests/alone/test_others_mounts.py`
- **Found by:** the work on D6

## How it showed

A program took the lease `vm`, a process outside its cgroup mounted a device, and the program released. The lease moved. So it did
after a remount, and under a kind of file system that only a container had mounted and that sysfs does not list.

## Cause

The daemon kept a lease only for a mount that it could tie to the holder, and could list. A service's mount and a remount open no
device in the holder's cgroup (T70).

## Fix

The burden of proof is reversed. A new file system keeps every older lease that has image disks, unless something shows that it is
not that lease's: the lease or its command names other devices, the device is on another array, or another holder mounted it.
A read-only loop device on a file is left out too, or each update of a package would keep them all.

`quotactl` finds a file system of any kind by its device, in any mount namespace, and opens nothing. The daemon asks it about every
device that nothing lists. A claim on the device was not used as the sign: swap and a program's `O_EXCL` give the same.

T100 to T105 followed from it.

## Cost

A mount by an administrator or an automounter holds up the release or failover of each older lease on that host that names no
device, until it is unmounted. That includes elections with the default image disks, and no guest's lease.

Every release and offer of a lease with image disks now looks at the mounts, off the event loop. On a host with an unmounted block
device, that and each grant start one more process. Neither was timed.

`test_a_file_system_that_was_mounted_under_the_lease_is_written_back` asked for a release under such a mount. Its command now names
another device, and its assertions are unchanged.
