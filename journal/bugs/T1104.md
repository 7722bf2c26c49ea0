# T1104. A host frees a LUN that has left the metadata, though its own active volume lies on it

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_but_not_while_an_active_volume_lies_on_it` in `tests/test_lvm_luns.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

Under real LVM, one host had a volume on a LUN, and another undid that LUN's `vgextend` with `vgcfgrestore`. `tenure run --image` then got the whole LUN, and overwrote the volume.
It was granted too after `vgreduce --removemissing --force`, under a live leg of a RAID volume.

## Cause

The fixes that free a departed LUN ([R822](R822.md), [T942](T942.md), [R541](R541.md)) went only by the metadata. Those two commands take no volume's lock, and change no other host's devices.

## Fix

A host keeps its shares of each device that sysfs shows under one of the group's active volumes, and frees them within 5 s once none does. If sysfs cannot be read, it keeps them all.

## Cost

While it shares such a LUN, the host walks its active volumes every 5 s, and at each lock of the metadata.
