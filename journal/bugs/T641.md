# T641. One bad sector at 17 MiB takes a block device out for good

- **Status:** fixed
- **Rank:** 3
- **Test:** `BadProbeTest.SoIsOneWithABadSectorWhereWideSlotsHaveTheirHeader` in `src/platform/disks/direct_disk_test.cc`
- **Found by:** a second tester of the operator's tools, who wrote none of the code

## How it showed

With a medium error there, every daemon and command that opened the disk called it unreachable. A cluster of one disk could never be joined again.

## Cause

Opening a disk reads where wide slots have their headers, to tell the size of its slots, and failed if that read did.

## Fix

The two slots are read apart, and either will do. So will a start that is not blank.

## Cost

One more read of 4 KiB when a disk is opened, or its first sector is read.
