# S603. A protected loop device gets no flag if its holder has another

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_its_flag_does_not_wait_for_another_loop_device_of_its_holders` in `tests/test_protected_devices.py`
- **Found by:** a tester, on real processes

## How it showed

One process held two protected loop devices as images, and released one. A stray process that opened it just then wrote for 6 s under the next host's lease.

## Cause

`ImageDevices::of` took any loop device that the holder had opened for one that may lie on the image, since the path that a loop device shows may be a container's. `ImageFlags::set` then set no flag, as that other device was in use under a lease of its own.

## Fix

The daemon asks the loop device for the inode behind it. It counts only if that is on the image, is the image's own file, or cannot be learnt.
`test_so_does_a_loop_mount_of_a_node_that_the_daemon_cannot_see` keeps the container's case.
