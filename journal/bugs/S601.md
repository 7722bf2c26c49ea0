# S601. The removal of a very slow disk waits for that disk, and gives up

- **Status:** fixed
- **Rank:** 4
- **Test:** `Votes.ASlowDiskDoesNotHoldUpItsOwnRemoval` in `tools/sim/stories/votes_test.cc`
- **Found by:** a tester, on real processes, before votes were released

## How it showed

With `--fence 12`, a disk that took 4 s for a request, and a dead host, `tenure disk remove` exited with 69 and left the disk on standby.

## Cause

The carry used the reads of an audit and of a sweep, which wait for every disk that answers. A sweep makes several for each dead host. [S440](S440.md) added 20 s.

## Fix

The carry waits only for the disks that vote. It needs no other, as those are trusted.
