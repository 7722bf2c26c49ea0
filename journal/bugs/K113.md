# K113. A guest gets the second device of a mounted F2FS

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_nor_that_of_an_f2fs_which_only_its_superblock_lists` in `tests/test_libvirt_mounted_devices.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code

## How it showed

[V83](V83.md) admitted it. In the test, a guest starts on a device that its own host has mounted as a part of an F2FS.

## Cause

Linux lists those devices nowhere.

## Fix

The superblock lists the paths that the mount opened, so they are read from there. The test's superblock is made up.

## Cost

One cached read for each mounted F2FS, whenever second devices are looked for.
