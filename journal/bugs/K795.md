# K795. The runbook's maintenance hangs on a node

- **Status:** fixed
- **Rank:** 3
- **Test:** `life_of_a_node` in `tools/qemu/nodes.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

`systemctl stop tenured` waited for ever for the node lease, and `systemctl stop tenure-node` was refused.

## Cause

The unit had `RefuseManualStop=yes`, so only a shutdown could release the lease.

## Fix

That line is gone, and the runbook has the step. It guarded nothing: a stop of the unit stops the managers that require it, and no fence succeeds for a lease that was given up. The story expected the refusal, and now expects the manager to stop with the unit.
