# V86. A shared device that is mounted without asking is written before it has a lease

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `test_a_mount_is_guarded_before_its_host_has_joined` in `tests/alone/test_shared_mounts.py`
- **Found by:** a second reading of the fixes
- **Known issue:** A shared device that `protected_devices` does not list, and that `/etc/fstab` or an administrator mounts, keeps no other host out until its lease has followed: for a moment, or until its host has joined. List it there, or mount it only as a pool or under `tenure run`, and give it `noauto` in `/etc/fstab`, which `tenure doctor` checks.

## How it showed

A device was mounted as `/etc/fstab` would, and a guest on another host started on it. Only a pool's device ever got its lease, when libvirtd started, and an external journal never did.

## Cause

It is the rest of [V72](V72.md) and [V74](V74.md). `mount` and `btrfs device add` ask Tenure nothing, and at boot the host has not even joined.

## Attempts

`tenure-mounts.service` now takes the lease of every mounted shared device, at the join and as each appears. The other tests in that file show it for fstab's case, a later mount, `btrfs device add`,
ext4's journal and XFS's log. If the lease is held elsewhere it says so, and stops nothing: a reset would cost the host's other guests, and an unmount writes too.

What is left cannot be closed with reads and writes. Take two runs. In one, host A has not joined, mounts the LUN and is idle. In the other, A did the same and then lost its power.
A has written no lock disk in either, and the LUN has the same bytes, so host B reads the same in both. It must start the guest in the second, or no crashed guest could ever start again. So it starts it in the first.
The failing test is that first run. Marks that a mount keeps rewriting, as ext4's `mmp`, are the file system's own choice, and look like a guest's.

A [protected device](../protected-devices.md) escapes those two runs, as the mount is read-only or refused: `test_it_is_read_only_before_any_daemon_runs` in `tests/test_protected_devices.py`, and `protected_lun` in `scripts/test-san`.
They stand for any other device, since only the settings can say, before a host has joined, that a device is shared.

| Also considered | Why not |
| --- | --- |
| Keep each unleased device open exclusively, so that `mount` finds it busy | It begins only once a program of Tenure's runs and the device has appeared, so the two runs above remain. It would also make `lvchange -an`, `multipath -f` and `kpartx` fail. |
| Refuse to join while such a device is mounted | The mount writes on all the same, and its host can then take no lease for it. |

## Checked

A language model that wrote none of this checked the two runs: a host that has not joined writes no lock disk, so no peer can tell a live mount from a dead one. The argument holds.
On a joined host the same is true from the mount until its claim lands. The fixed part was checked by reading its tests, as they need the machine to themselves.

A reader who wrote none of this checked it against the brief alone. It stands. The brief's hosts talk only through storage, and it wants a dead host's image opened elsewhere. A host that has not joined looks just like one.

## Cost

Such a mount keeps its host from leaving until it is unmounted, so a shutdown waits 90 s for it. A device that is neither in the map nor on a lock disk's array is not covered, nor are the other devices of F2FS.
