# V54. A qcow2 header on iSCSI is read under another initiator's name

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_other_header_is_taken_for_the_one_that_qemu_reads` in `tests/test_libvirt_data_files.py`
- **Found by:** a review of the driver

## How it showed

A disk with an `<initiator>` started on the word of a header that was read without it. The server was a stand-in.

## Cause

An array may show each initiator another LUN under one number, so that header may be another image's, and hide a data file.

## Fix

Such a header counts as one that cannot be read, which is refused.

## Cost

A qcow2 or VMDK network disk with an `<initiator>`, or in an `iscsi-direct` pool, must be named by a device or made raw.
