# T40. A holder from release 0.2.0 gets no ledger at the upgrade

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_holder_from_a_daemon_that_kept_no_ledger_gets_one` in `tests/alone/test_left_mounts.py`
- **Found by:** tests of holders

## How it showed

A program took a lease under 0.2.0. After the upgrade it mounted a volume and died. The lease moved, and the later `umount` overwrote
the next holder's write.
That reproducer now keeps the lease.

## Cause

Only an acquire started a ledger.

## Fix

A daemon starts one for each running holder whose cgroup it adopts without one, and warns if it cannot. Nothing shows who made a mount
from before that, so it keeps no lease, as under 0.2.0.

## Cost

The first grants after the upgrade wait until those ledgers have been started.
