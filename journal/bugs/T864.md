# T864. After one disk is restored, an ID's heir overwrites the only copy of its events

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_an_heir_keeps_events_that_the_other_disks_forgot` in `tests/test_forgotten_events.py`
- **Found by:** a tester of restores, who wrote none of the code

## How it showed

Events were written while one array was away, and a second was then restored. The next holder of that ID joined without the third. Once its path was mended, the events were gone, and none was said to be dropped.

## Cause

A host loads its ID's log from any majority, and wrote that over each other disk's.

## Fix

On each new connection it first compares that disk's log with its own. It appends the events that it lacks, and rewrites the disk from the first page that differs.

## Cost

One read of the ring from a disk whose newest page is not the host's.
