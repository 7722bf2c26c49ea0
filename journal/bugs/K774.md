# K774. A drain that is hung up on lets a second overfill the destination

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_migration_that_outlasts_its_drain_keeps_its_room` in `tests/libvirt/drain_stories.py`
- **Found by:** a tester of 0.5.0

## How it showed

Two hosts drained, and a third had room for one guest. The first drain was killed, and libvirtd saw its migration through. The second sent its guest too.

## Cause

The lease for a destination's turn ends with the command, and the migration does not.

## Fix

Under that lease, a drain asks the destination's libvirtd for its guests, and counts those that the will lacks. A drain that is run again waits for the earlier migration. [A304](A304.md) is what this leaves.

## Cost

One more connection to the destination for each guest.
