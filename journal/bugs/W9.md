# W9. `apt remove` under a holder can reset the host, or take away libvirt's library

- **Status:** fixed
- **Rank:** 4
- **Test:** `remove_while_the_daemon_is_down` in `tools/qemu/crashes.py`; `refused_removal_keeps_the_libvirt_package` in `tools/qemu/service.py`
- **Found by:** the history does not say

## How it showed

A removal between a crash and the restart was not refused, and the host was reset. A removal that was refused had
already taken `tenure-libvirt` away.

## Cause

`prerm` asked only whether the unit was active. apt removes the dependent package first, and that had no `prerm`.

## Fix

The host must leave first whenever the feeder is armed. `tenure-libvirt` refuses to go while the feeder is armed, unless
the daemon says that it has no lease.

## Cost

None.
