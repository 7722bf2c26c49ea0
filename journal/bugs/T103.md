# T103. A local mount holds up a failover and a shutdown

- **Status:** no fix possible
- **Rank:** 3
- **Test:** `test_a_local_device_keeps_no_lease`, `test_nor_does_one_that_is_not_known_to_be_local`, `test_only_a_shutdown_unmounts_what_keeps_the_daemon_from_stopping` in `tests/alone/test_mount_evidence.py`; `LocalDevices.AreThoseWhoseEveryPartIsOnABusThatNoOtherHostHas` in `src/platform/disks/local_devices_test.cc`
- **Found by:** tests of D34's fix
- **Known issue:** A mount of a SAS, RAID or virtual disk that only this host has keeps its older leases that name no device, and so holds up their failover until it is unmounted. So does a mount of any disk if the lock disks are on this machine. Call the disk `local` under `[image_names]`, name leases for their devices, or give them no image disks. A lease that names a block device with `--image` waits only for that device's mounts.

## How it showed

Somebody mounted a loop device on a local file. A leader was killed, and no other took over. The daemon also refused to stop.

## Cause

D34's fix excused only a device that was known to be on another array. And systemd unmounts local file systems only after the
daemon has stopped.

## Attempts

A device that is known to be local keeps no lease whose holder has neither named nor opened it. Nothing counts as local if a lock
disk looks so, since the hosts then share such things. That is so in the first reproducer, whose lock disks are Unix sockets, so the
test has them on TCP.

In a shutdown, the unit's `stop-daemon` unmounts the idle file systems that keep leases, after 90 s. `shut_down_with_a_mount` in
`tools/qemu/service.py` shows that under systemd.

The first reproducer still fails, and so would a disk behind a SAS or RAID adapter, or a virtual one. The host sees the same whether or
not a second host is cabled to it. Passing over such a mount is what `test_a_services_mount_keeps_the_lease` forbids, with the same steps.
Only the operator knows, so a drive that `[image_names]` calls `local` now counts as that: `DeviceArrays.TakeADriveForLocalIfItsHostCallsItSo`.

A lease that [names its image](../one-lease-for-an-image.md), if that is a block device, waits only for the mounts on it: `test_nor_does_another_devices_mount` in `tests/alone/test_named_images.py`.

## Two runs that no host can tell apart

The holder of a bare name sends a service one message, and is killed. Meanwhile the service mounts a disk behind a SAS or RAID adapter, or a virtual one, which no setting mentions.

In the first run a second host is cabled to that disk, and the message asked for the mount. The lease must stay. In the second no other host has the disk, and the lease should move. The host's sysfs, its mounts and its lock disks are the same in both, as a cable that nobody uses leaves no trace.
Only the operator knows, and can say so under `[image_names]`. To refuse every host that has such a disk unnamed would refuse most servers' system disks.

A logical volume's or a multipath map's lease looks at no mounts: it waits for [its own count](../open-count.md).

## Checked

A language model that wrote neither the code nor the argument checked it. The runs differ only in a cable. The operator can say which it is, and until then the host takes the safe answer.

## Cost

A shutdown with a mount of a disk that may be shared
takes 90 s more, and waits for as long as a process uses it. A cloud's shared volume that passes for NVMe on PCIe counts as local
unless a lock disk is one too, or the map has it.
