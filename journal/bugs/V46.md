# V46. A VMDK's extent gets no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_vmdks_extent_is_a_data_file` in `tests/test_libvirt_data_files.py`; `test_an_image_in_use_is_not_written_as_a_vmdks_extent` in `tests/libvirt/device_stories.py`
- **Found by:** tests of libvirt

## How it showed

A guest started on a descriptor whose extent another host's guest was writing, and both wrote. The first test failed without the fix.

## Cause

The check of [V29](V29.md) read only qcow2 headers.

## Fix

It reads a VMDK's descriptor too, and refuses an extent that is not a local file. A sparse file that holds its own data passes.

## Cost

A VMDK with a flat file on shared storage must be converted, or have that file named as a raw disk.
