# T106. A qcow2 image in a `<slice>` writes another guest's disk as its data file

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_other_header_is_taken_for_the_one_that_qemu_reads` in `tests/test_libvirt_data_files.py`; `test_nor_by_a_header_in_a_slice` in `tests/libvirt/overwrite_stories.py`
- **Found by:** tests of libvirt

## How it showed

Such a guest started, and two hosts wrote the data file in turn.

## Cause

The check of [V30](V30.md) read the header at the start of the file, and QEMU reads it at the slice's offset.

## Fix

A header in a slice counts as one that cannot be read, which is refused. libvirt itself rejects a slice in the target of a backup.

## Cost

A qcow2 or VMDK image in a slice no longer starts. A raw one does.
