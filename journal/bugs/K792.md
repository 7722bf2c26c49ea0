# K792. If `tenure node` ends once while it waits, the manager never starts

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_node_that_waits_outlasts_its_daemon`, `test_so_does_one_whose_lease_has_yet_to_be_listed` in `tests/test_certain_fences.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

`tenured` was stopped and started while `tenure node` waited for the disks. That exited, and systemd's next one got the lease, but corosync stayed inactive.

## Cause

A failed start fails the jobs of the units that require it, and a restart does not bring those back.

## Fix

Before its line, `tenure node` ends only if it is refused. Once it has the grant it repeats only the wait for its listing: the first fix began again on a new connection, and a tester had it wait for its own lease. A kill still drops the manager's start: [A601](A601.md).
