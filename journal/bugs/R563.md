# R563. A new LUN loses its guard if its adder ends before any host with a volume learns of it

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_lun_with_a_shared_groups_label_is_refused`, `test_even_if_the_group_gained_it_during_the_wait` in `tests/test_lvm_labels.py`
- **Found by:** the work on R540

## How it showed

It is the rest of [R540](R540.md). `tenure run --image` got a LUN that `vgextend` had added, once that host or its `lvmlockd` had ended, if every host with an active volume had had its `lvmlockd` stopped.

## Cause

Only `lvmlockd` follows the group's LUNs, and the adder lists a new one only after LVM has added it. [R522](R522.md)'s list and R540's lasting share each need a live `lvmlockd` on one side.

## Fix

The daemon reads the label of a device that is no logical volume, and of its partitions, after it has won the lease. It refuses one whose group has a lock manager, and one that is in a group but keeps no metadata. libvirt's commands that rewrite a volume do the same.

A guest can write such a label on its own LUN. So a request can say that the label is its guest's, with `--nested-lvm`, and no label is read for a libvirt guest's own disks.

A presenter reads the label before it takes the offer, since nothing may follow that. [S311](S311.md) added the partitions that this host has not found.

## Cost

Two direct reads of 4 KiB for each such grant, and more for each partition and label. A LUN that does not answer within 5 s is refused. A shared group's LUN is now refused even if no volume is active.
