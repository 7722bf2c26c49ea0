# R170. A test that is its own holder can wait for another test's mount

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_daemon_that_a_holder_starts_opens_no_device_in_its_name` in `tests/test_home_cgroup.py`
- **Found by:** loaded runs of the whole suite

## How it showed

`test_a_restart_forgets_no_command` failed once in seven runs: its lease stayed `ending` for 25 s. The kernel's log had a read-only mount of another test's, from a second after the release until the wait had run out.

## Cause

An earlier test had made pytest's process a holder, so it was in a holder's cgroup, and so were all its later daemons. A daemon opens every unmounted device at a grant. The holder's ledger thus had the other test's loop device, whose mount then kept the lease.

Those steps failed when staged, and passed without the earlier test. The first guess, [R142](R142.md), was wrong: narrowing the image's mount did not help.

## Fix

Each test starts in pytest's first cgroup, and so does each daemon. The product is unchanged, as no real holder starts its own daemon.

## Cost

None.
