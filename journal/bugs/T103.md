# T103. A local mount holds up a failover and a shutdown

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_local_device_keeps_no_lease`, `test_only_a_shutdown_unmounts_what_keeps_the_daemon_from_stopping` in `tests/alone/test_mount_evidence.py`; `LocalDevices.AreThoseWhoseEveryPartIsOnABusThatNoOtherHostHas` in `src/daemon/holders/local_devices_test.cc`
- **Found by:** a tester of D34's fix

## How it showed

Somebody mounted a loop device on a local file. A leader was killed, and no other took over. The daemon also refused to stop.

## Cause

D34's fix excused only a device that was known to be on another array. And systemd unmounts local file systems only after the
daemon has stopped.

## Fix

A device that is known to be local keeps no lease whose holder has neither named nor opened it. Nothing counts as local if a lock
disk looks so, since the hosts then share such things. That is so in the first reproducer, whose lock disks are Unix sockets, so the
test has them on TCP.

In a shutdown, the unit's `stop-daemon` unmounts the idle file systems that keep leases, after 90 s. It was tested with a stand-in
for `systemctl`, and not under systemd.

## Cost

D34's cost stays for a disk that may be shared: one behind a SAS or RAID adapter, or a virtual one. A shutdown with such a mount
takes 90 s more, and waits for as long as a process uses it. A cloud's shared volume that passes for NVMe on PCIe counts as local
unless a lock disk is one too, or the map has it.
