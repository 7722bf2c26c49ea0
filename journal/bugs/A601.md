# A601. If `tenure node` is killed while it waits, the manager does not start in that boot

- **Status:** open
- **Rank:** 3
- **Test:** `node_killed_as_it_waits` in `tools/qemu/nodes.py`
- **Found by:** a tester of 0.5.0, as part of [K792](K792.md)
- **Known issue:** If somebody kills `tenure node` before it has its lease, systemd starts it again, but not Pacemaker or the kubelet. Start that yourself.

## How it showed

Under systemd 252, `systemctl kill tenure-node` during its wait left corosync inactive, with no job, after the next `tenure node` had its lease.

## Cause

systemd fails the jobs of the units that require one whose start has failed, even if it restarts that one.

## Left to try

`RestartMode=direct`, which needs systemd 254, so not Debian 12. For that release, the unit could note the waiting jobs as it stops, and queue them again.
