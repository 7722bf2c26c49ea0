# T665. Exports whose names end in a colon and one number count as one image

- **Status:** fixed
- **Rank:** 3
- **Test:** `NetworkDisks.OtherDisksAreOtherImages` in `src/images/network_disks_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

`nbd://S/db:0` was refused while `nbd://S/web:0` was held.

## Cause

[K205](K205.md)'s fix took such a name for the server and port of an export with no name.

## Fix

The address of an export with no name ends in a slash.

## Cost

A pattern in `[image_disks]` for such an export must allow for that slash.
