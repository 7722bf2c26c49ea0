# T37. A mount under one lease keeps unrelated leases

- **Status:** no fix possible
- **Rank:** 3
- **Test:** `test_a_workers_mount_under_its_own_lease_keeps_no_later_lock_of_its_manager`, `test_a_later_holders_mount_keeps_no_lease_of_one_that_has_unmounted` in `tests/alone/test_left_mounts.py`; `test_a_later_readers_mount_keeps_no_lease_of_one_that_never_opened_it` in `tests/alone/test_others_mounts.py`
- **Found by:** tests of holders
- **Known issue:** A file system that one holder mounts also keeps other holders' older leases on that host that name no device, and its own unless one of them is named for the device. Name leases for their devices, or give them no image disks. A lease that names a block device with `--image` waits only for that device's mounts.

## How it showed

Leases stayed held, with no bound, in four cases.

1. A leader had mounted a volume, unmounted it and released its lease. Another program's later mount of it kept the election.
2. After one release had begun to wait for a mount, every later release of that process waited too.
3. A dead holder's mount kept its leases that had no image disks.
4. A worker mounted under its own lease, and that kept a lock which its manager had at that moment.

## Cause

1. An open since the grant and a mount now were taken for the holder's mount.
2. All of a process's waits shared one queue.
3. One wait covered all of a dead holder's leases.
4. A ledger has the opens of every cgroup inside its own.

## Attempts

The second and third are fixed, and so is the fourth if the worker's lease names the device (D32). Their tests are in `tests/alone/test_left_mounts.py`.

1. Another holder's later open was taken for its mount. That gave two writers ([T100](T100.md), [D42](D42.md)). Knowing who called `mount`
   would not help. Let the later holder be a service that has a lease of its own, and that the leader has asked, over a socket, to mount
   the volume which the election guards. Each process then makes the same calls to Tenure and to the mount as in the first case, and freeing
   the election gives two writers. Only what the programs mean differs, so the daemon must keep the lease in both.
2. Each grant waits for its own mounts: `test_a_release_that_waits_for_a_mount_holds_up_no_later_one`.
3. So does each of a dead holder's: `test_a_dead_holders_mount_keeps_no_lease_that_has_no_image`, `test_a_dead_holders_mount_keeps_no_lease_that_is_newer`.

If neither lease names the device, take a manager that holds `vm` and has a worker mount the volume, while the worker holds `lock`.
Swap the two names, and that is the fourth case. Names are only text, so the daemon must treat both alike. Freeing the manager's lease
loses data in the one, and keeping it loses only time in the other.

A lease that [names its image](../one-lease-for-an-image.md), if that is a block device, waits only for the mounts on it: `test_nor_does_another_devices_mount` in `tests/alone/test_named_images.py`.

## Checked

A reader who wrote none of this checked it against the brief alone. It stands. The first attempt was built and gave two writers, which the brief puts before any delay. In each pair of cases the processes make the same calls.

## Cost

Each release reads its holder's ledger on the event loop. One that finds a mount reads every holder's, off the loop.
