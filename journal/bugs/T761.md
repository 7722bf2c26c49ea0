# T761. LVM's locks guard an array's snapshot of a LUN, and not the LUN

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_snapshot_does_not_pass_for_the_first_lun`, `test_nor_hide_another_that_lvm_uses` in `tests/test_lvm_luns.py`
- **Found by:** a tester of the connectors, who wrote none of the code

## How it showed

A host was shown a snapshot that LVM's filter rejected, and activated a volume. Another host was granted the real LUN, and overwrote it.

## Cause

The LUN was found by udev's link for its UUID, which goes to the newest device that has it.

## Fix

A LUN is looked for under `lvmlock`, then among the devices that LVM's command has open, and then among those found before. Only then do udev's link and the metadata's hint count, both together. A search for the metadata takes the newest copy.

## Cost

After a restart of `lvmlockd`, a snapshot of a group's further LUN can be shared beside the LUN, so that nobody gets it whole. A group on several LUNs takes a search of `/proc` for each lock, and a read of other groups' physical volumes.
