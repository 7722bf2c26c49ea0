# T764. A guest gets a group's whole LUN as `<shareable/>` over another host's volume

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_volume_and_a_sharer_of_its_whole_lun_keep_each_other_out` in `tests/test_lvm_luns.py`
- **Found by:** a tester of the connectors, who wrote none of the code

## How it showed

The guest started, and overwrote an exclusive volume.

## Cause

A volume's lock shared the LUN's lease, as the guest did, and not the mark that keeps out sharers.

## Fix

A host with volumes shares that mark too, and sees that nobody has a rival one before it locks the first.

## Cost

As for any image, a reader of the whole LUN is kept out too. A host's first volume takes a few more reads of the table for each LUN.
