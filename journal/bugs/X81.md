# X81. Shared groups are not started at boot

- **Status:** fixed
- **Rank:** 4
- **Test:** `volumes_outlive_the_daemons` in `tools/qemu/lvm.py`
- **Found by:** that story

## How it showed

After a reboot, a host could activate no volume until somebody ran `vgchange --lock-start`.

## Cause

`lvmlocks.service` runs once, and lost either of two races. `After=tenured.service` waits only for the daemon's first start, so it could find no lock manager.
More often it ran a second before multipathd had the group's LUNs, saw no group, and succeeded.

## Fix

A drop-in has it wait for udev, and start again after a failure. A LUN that Linux finds only later still needs the command, as under sanlock.
