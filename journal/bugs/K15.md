# K15. Settings as people type them are taken to mean something else

- **Status:** fixed
- **Rank:** 3
- **Test:** `Config.ASocketThatIsAddedAtTheEndIsNotTakenForTheWatchdogs`, `Config.AFolderInTheMapCoversAllThatIsInIt`, `Config.AMistypedListOrPathIsRefusedWithItsLine` in `src/config/config_test.cc`
- **Found by:** the history does not say

## How it showed

A `socket` line at the end of the packaged file became `watchdog.socket`. A map entry `"/dev/array-c/"` matched nothing in that folder. Several disks or patterns in one pair of quotes passed for one.

## Cause

The file was checked for its types, and not for what its writer can have meant.

## Fix

A folder in the map covers what is in it. These are refused with their line: a `socket` under `[watchdog]` in a file that does not set the clients' too; several paths, braces or a `*` in one disk;
a disk that is listed twice; a path that ends with a blank or a slash; several patterns in one; and a regular expression.

A packaged file with no section would have made the added line work, but not in the copies that are installed already.

## Cost

A file that sets only the feeder's socket, under `[watchdog]`, must be edited.
