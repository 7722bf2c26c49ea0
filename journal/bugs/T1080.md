# T1080. A guest of `tenure run` that runs as another user loses its lease when the run ends

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_the_daemon_follows_a_qemu_of_another_user` in `tests/test_started_guests.py`
- **Found by:** a tester of the connectors, who wrote none of the code

## How it showed

Root ran `tenure run vm -- virsh start vm`, and pressed Ctrl-C. Another host got the lease while the guest wrote on. 0.4.0 keeps it.

## Cause

The run gives that QEMU its mark. Since the fix of [G6j](G6j.md), the daemon took it for a stranger's copy, as Debian's QEMU is neither root's nor in the record of forks. The suite's QEMU was root's.

## Fix

A mark is not doubted if its process is in one of libvirtd's PID files, which no stranger can write.

## Cost

The daemon reads those files for each mark that it would doubt.
