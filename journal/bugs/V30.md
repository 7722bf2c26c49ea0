# V30. Some external data files are not noticed, and get no lease

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_backup_does_not_overwrite_a_data_file_in_use` in `tests/test_libvirt_data_files.py`
- **Found by:** a review of the limits in the manual
- **Known issue:** A qcow2 image's external data file has no lease, and is not refused, if the image is a backup's target, is resized as a volume, belongs to a guest that already runs, or has a header that root cannot read, as on a network disk. Keep data files off shared storage: `qemu-img info` shows them.

## How it showed

In the test, a guest is let write a backup to a qcow2 file whose data file is another guest's disk. The other cases were found by reading the code.

## Cause

The check of [V29](V29.md) needs the image's format and its header. The library is told only the path of a backup's target, and a raw file's first bytes are its guest's to choose. Only QEMU can read a network disk, or a file on a server that squashes root.

## Fix

None has been built. Left to try: guard `virDomainBackupBegin` and read the formats from its XML, make the same check in Tenure's `qemu-img` and in the doctor, and read headers as QEMU's user. To refuse every header that cannot be read would stop all qcow2 network disks.

## Cost

None yet.
