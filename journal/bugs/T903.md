# T903. An upgrade leaves `lvmlockd` on the old library

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_an_upgrade_restarts_nothing_while_a_stop_waits` in `tests/test_shutdowns.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A host of 0.4.0 was upgraded as the runbook says. After a `vgextend`, another host still got the whole new LUN, and overwrote an exclusive volume.

## Cause

The package restarted only libvirt's daemons.

## Fix

It restarts `lvmlockd` too, which frees no lock.

## Cost

An LVM command that runs just then can fail.
