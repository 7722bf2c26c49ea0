# V30. Some external data files are not noticed, and get no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_backup_does_not_overwrite_a_data_file_in_use` in `tests/test_libvirt_data_files.py`; `test_nor_does_it_truncate_an_image_in_use_as_a_data_file` in `tests/test_libvirt_writes.py`; `test_a_header_that_root_may_not_read_is_read_as_its_owner` in `tests/test_libvirt_data_files.py`; `test_a_header_that_cannot_be_read_is_refused` in `tests/test_libvirt_data_files.py`; `test_a_network_disks_header_is_read_by_qemu_img` in `tests/test_libvirt_data_files.py`; `test_a_guest_that_runs_with_a_data_file_is_not_called_protected` in `tests/test_libvirt_data_files.py`; `test_nor_by_a_backup_a_resize_or_a_network_disk` in `tests/libvirt/overwrite_stories.py`
- **Found by:** a review of the limits in the manual

## How it showed

A guest was let write a backup to a qcow2 file whose data file was another guest's disk. Such a file was also resized as a volume, and passed as a network disk or when root could not read it. `tenure adopt` called a guest that had one adopted. Each test in `test_libvirt_data_files.py` failed without the fix.

## Cause

The check of [V29](V29.md) ran only where the XML gave the format, and let a header pass if root could not read it.

## Fix

A header that cannot be read is a refusal. So that few are, a file is also tried as its owner, and `qemu-img dd` reads a network disk's. The check now also runs for every file that a copy, a backup or a snapshot writes, whatever its format, and in Tenure's `qemu-img resize`.

A guest that already runs with such a file is treated like one that has no `<lease>`: it is not stopped, and `tenure adopt` and the doctor fail and name the remedy.

## Cost

A qcow2 network disk that needs a secret or TLS no longer starts, nor does a qcow2 volume of an iSCSI, SCSI, multipath or disk pool. They must be named by a path on the host, or made raw. A qcow2 network disk costs one more connection at a start, a plug, an adoption and a run of the doctor. A raw target that begins with such a header is refused until that is wiped.
