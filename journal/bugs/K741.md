# K741. After a change of hostname, every fence of a running node succeeds

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_node_keeps_its_name_until_it_has_left_cleanly`, `test_a_copy_of_a_nodes_disk_has_its_own_name` in `tests/test_certain_fences.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

A Pacemaker node crashed, and booted with another hostname. It took a node lease of that name, so Pacemaker started. When it was later cut off, the fence of its old name succeeded at once, and there were two writers.

## Cause

The manager's gate proved that some node lease was held, and not the one that the manager fences. The old one stayed lost for good.

## Fix

The daemon saves its name in its state folder before it asks for a node lease, and joins under that name until it has given the lease up and left. A daemon that takes over from 0.5.0 saves it too. With a real watchdog and no state folder, a node lease is refused.
The note has the firmware's UUID and its folder's inode, and counts only with those. Without that, a tester's copy of a node's disk joined under its source's name.

Refusing the new name was the first plan. It keeps the manager down until an operator acts, and needs the old boot's verdict and the list before it can answer. Keeping the name needs neither, and the node goes on working.
After a clean stop the old lease is not listed, so a fence of the old name is refused, which is safe.

## Cost

The daemon's loop waits for one small synced write when the name is first saved. That is at the first `tenure node` after a clean stop, which usually comes before the join. A host that does not come back with its state folder and its firmware is not covered: [A602](A602.md).
