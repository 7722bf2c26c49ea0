# V57. The socket of a backup or a migration replaces an image in use

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_the_socket_of_a_backup_or_a_migration_replaces_no_data` in `tests/test_libvirt_devices.py`; `test_no_socket_of_a_job_replaces_an_image_in_use` in `tests/libvirt/overwrite_stories.py`
- **Found by:** tests of libvirt

## How it showed

A pull-mode `backup-begin` whose socket was at the path of another host's image replaced that image. So did a migration's `--migrateuri unix:`, with and without `--p2p`, and its `--disks-uri`. All four cases of the story lost the file without the fix.

## Cause

It is the rest of [T113](T113.md), whose check sees only a guest's devices. QEMU removes whatever lies at a path before it listens there.

## Fix

Those commands are refused if the path has data, or cannot be looked at. So is a device's socket on shared storage with no identity.

Each call that removes or empties a file in libvirt 9.0's QEMU and storage drivers was then read. The check of devices gained passt's log, an OSS output, a TPM's device and an NVDIMM's file. Debian's libvirt refuses passt, so that has only a made-up definition. The check also heeds QEMU's own lock, which is all that shows a local image to be in use.

## Cost

Such a socket no longer replaces a file that nobody uses. The library stands in front of three more calls, two of which only old clients make and no test does. [V71](V71.md) closes the same gap for logs.
