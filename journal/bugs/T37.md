# T37. A mount under one lease keeps unrelated leases

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_workers_mount_under_its_own_lease_keeps_no_later_lock_of_its_manager` in `tests/alone/test_left_mounts.py`
- **Found by:** a tester of holders
- **Known issue:** A file system that a program's descendant mounts keeps the leases that the program had then, even if the descendant has a lease of its own. Start such workers as separate units, or give the program's leases no image disks.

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

The first three are fixed. Their tests are in `tests/alone/test_left_mounts.py`.

1. A mount is not a holder's if another's ledger saw the device unmounted after that holder's last open, and has an open after that:
   `test_a_later_holders_mount_keeps_no_lease_of_one_that_has_unmounted`. The first fact alone is not enough, since a mount shows only
   a while after its open. So a later mount by somebody who holds no lease still keeps the old holder's.
2. Waits share a queue only if they suspect the same devices: `test_a_release_that_waits_for_a_mount_holds_up_no_later_one`.
3. Leases with no image are freed first: `test_a_dead_holders_mount_keeps_no_lease_that_has_no_image`. The others still share one wait.

The fourth is open. Leaving out what an inner holder opened would free the lease of a manager that takes a volume's lease and has a
worker mount it, if the worker has any lease of its own. That would lose data, where waiting loses only time.

## Cost

Each wait reads its holder's ledger on the event loop. One that finds a mount reads every holder's, off the loop.
