# V29. A qcow2 image's external data file gets no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_guest_starts_with_a_data_file_that_other_hosts_reach` in `tests/test_libvirt_data_files.py`; `test_nor_does_it_gain_one` in `tests/test_libvirt_data_files.py`; `test_an_image_in_use_is_not_written_as_a_data_file` in `tests/libvirt/overwrite_stories.py`
- **Found by:** a review of the limits in the manual

## How it showed

A guest started with, and gained, a qcow2 file whose data file was on a file server and had no lease. The first two tests failed without the fix.

## Cause

Only the image's header names the file, and libvirt 9.0 does not read that part.

## Fix

A start, a plug, a copy onto an existing file and a snapshot read the header of each qcow2 image and backing file. They refuse a data file, unless it is a local file with a full path. [V30](V30.md) has the cases that are left.

## Cost

Such a guest does not start until its image is converted. A start drops this host's cache of each qcow2 file, and reads its first 2 MiB.
