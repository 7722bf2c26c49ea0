# V52. An extended partition is deleted with the logical ones that guests use

- **Status:** fixed
- **Rank:** 2
- **Test:** `AnExtendedPartitionStandsForItsWholeLun` in `src/images/storage_test.cc`
- **Found by:** a review of the driver

## How it showed

`parted rm` of an extended partition, which `vol-delete` runs, removed the logical ones. The test showed that its lease had nothing in common with theirs.

## Cause

It had an identity of its own, like any partition.

## Fix

A partition of one block, as Linux shows an extended one, has the identity of its whole LUN.

## Cost

It cannot be wiped or deleted while any part of that LUN is in use.
