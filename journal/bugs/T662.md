# T662. A file that moves to another named folder gets a second lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `StorageTest.AFileKeepsItsIdentityInAnotherNamedFolder` in `src/images/storage_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

Two folders of one file system had names. A held file was moved from one to the other, and a second host wrote it.

## Cause

[K206](K206.md)'s identity had the folder's name beside the inode.

## Fix

The first name of all the named folders of that mount stands for them. The folder's own stays as an alias.

## Cost

A third lease for a file on a mount with several names.
