# K7. A lock LUN in use looks blank

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_lock_disk_looks_taken` in `tests/test_new_disks.py`
- **Found by:** a review of other projects' bugs

## How it showed

`blkid` and `wipefs` showed nothing on a disk that a daemon was using, and `mkfs` overwrote it.

## Cause

No other program knows Tenure's signpost.

## Fix

The first 512 bytes end with a protective MBR, as those of a GPT disk do. `blkid` and `wipefs` show `PMBR`, `mkfs.xfs` refuses the disk, and `pvcreate` and `mkfs.ext4` ask.
`format`, `maintain` and `disk repair` write it, and hosts put it back with the signpost. With 4,096-byte sectors it is also copied to the front of the first slot.

`mkfs.ext4` asks only at a terminal: in a script it overwrites any signature at all.

## Attempts

- **Another product's signature** would also show a label. But its tools would take the disk for theirs.
- **A real partition** makes Linux and kpartx put a device on the LUN, which then keeps its multipath map busy.
- **Holding the device open with `O_EXCL`** guards only hosts whose daemon runs. It would keep multipathd from a bare path, and a second daemon of a lab from the same device.

## Cost

None.
