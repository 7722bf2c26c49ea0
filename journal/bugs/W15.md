# W15. A host writes for ever to another LUN that has been given its disk's number

- **Status:** fixed
- **Rank:** 2
- **Test:** `MovedLuns.NoRenewalLandsOnTheOtherLun` in `tools/sim/stories/moved_luns_test.cc`
- **Found by:** the check of the manual's limits

## How it showed

A file that a real daemon used as a disk was overwritten with random data. For the 12 s that it was watched, the daemon wrote 1 to 7 sectors of it each second, and logged nothing.

## Cause

Only SCSI paths are asked for their WWID, and the header was read again only after an error or a silence. So on NVMe, NBD, virtio and files, a host took the stranger's data for bad sectors of
its own, and mended them.

## Fix

When a read begins with a sector that should have a checksum and has none, the host reads the header again, and its renewals, records and notices wait for that. A host reads its own sectors back before each renewal,
so in the story no write at all lands on the other LUN. It fails under the mutation `garbage-holds-writes-back`.

What is left is [W16](W16.md).

## Cost

The first sight of a damaged sector holds that disk's writes up for one round trip.
