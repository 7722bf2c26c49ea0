# S307. A guest's image is granted elsewhere while another process on its host writes it

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_files_lease_outlasts_it`, `test_so_does_that_of_a_device_with_no_count` in `tests/test_libvirt_other_writers.py`
- **Found by:** a tester who wrote none of the code

## How it showed

A guest ran on a file, which another process on its host had open and wrote. When QEMU ended, a second host got the image. Under `tenure run --image` the lease stayed.

## Cause

Only a client's grants searched for other writers. A ward's waited for the device mapper's count, and so for nothing on a file, a plain LUN or native NVMe.

## Fix

A proxy now tells the daemon where each file is, and a ward's exclusive lease makes the same search as it ends. An offer that nobody took is taken back first. If a writer is found, the lease also waits for all that it can have left in the kernel.

Two things failed on the way. The lease of a console's log stayed for as long as QEMU had the log, which stopped migrations, so libvirtd's own permits make no search. And a start gave up on a lease during a slow search, which now shows as ending.

The files go in a field of their own, since a daemon of 0.4.1 would take them for devices.

[A302](A302.md) refuses a migration beside a writer. As with the count, nothing waits at the handover itself ([A306](A306.md)), in a revert, or for an image that QEMU itself still has open for writing as it is unplugged. A guest that started under 0.4.1 has its files searched only after its next pause or migration.

## Cost

Unless its file system counts writers, the end of a guest on a file walks `/proc` twice, as a command's does. If it finds a writer, the host's page cache is written back before the lease ends. Each hold looks up the guest's files.
