# A600. A guest that still names a removed disk is believed once a new disk has that number

- **Status:** open
- **Rank:** 2
- **Test:** `ReusedNumbers.LeaveAGuestThatNamesOneUnmapped` in `tools/sim/open_bugs/reused_numbers_test.cc`
- **Found by:** fixing [K712](K712.md)
- **Known issue:** New disks get the numbers of removed ones. A guest whose `<lease>` path or `--image-disk` still has such a number is then taken to write to the new array, so its takeover does not wait for the array that has its image. Correct those before you add disks again.

## How it showed

In the simulator, an image moves from A to C, A and B are removed, and two new disks get their numbers. The guest's host dies, and its next start names disk 0 as before. That waits only for the new array.

## Cause

A request names a disk by its number alone. The running holder is unmapped by then, but a new request, an open offer and the daemon's own copy of a grant's disks are not.

## Left to try

Refuse `tenure disk add` while a definition in some will names a free number. That misses guests that are stopped, whose settings Tenure cannot see.
