# K114. Writes that are sent twice are not watched on a host whose lock disks are all NBD

- **Status:** fixed
- **Rank:** 2
- **Test:** `NbdDiskTest.TellsOfABreakInAConnectionThatOnlyImagesUse` in `src/platform/disks/nbd_disk_test.cc`
- **Found by:** a reader of the journal, who wrote none of the code

## How it showed

[G6e](G6e.md) admitted it. Such a host can still have its images on a SAN or a file server.

## Cause

Only a lock disk that was a file or a device watched the host's connections.

## Fix

Every kind of disk asks one watch.

## Cost

Such a daemon has one more thread, and each release looks at sysfs.
