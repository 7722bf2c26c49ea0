# T107. The read of a header stops a guest whose qcow2 image is on NBD

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_network_disks_header_is_read_by_qemu_img` in `tests/test_libvirt_data_files.py`; `test_an_nbd_server_that_takes_one_connection_is_named_as_the_cause` in `tests/test_libvirt_data_files.py`
- **Found by:** tests of libvirt

## How it showed

An export named `/srv/vm1` was refused as not available. A `qemu-nbd` without `--persistent` exited, and QEMU said only that its connection was refused.

## Cause

Both came with [V30](V30.md). QEMU drops the first slash of an NBD URL's path, and none was added before the name's own. And such a server ends with its first client, which is now the header's reader.

## Fix

The URL always gets that slash, and that guest starts. The other is only refused with its cause: an NBD header is read twice, and a failure of the second read is a refusal that names `--persistent`.

## Cost

A qcow2 image on a server that takes one connection still cannot start, and that server exits. That is V30's cost, and the manual's rule: only QEMU could read its header, and by then the data file is open. Each check of an NBD header makes one more connection.
