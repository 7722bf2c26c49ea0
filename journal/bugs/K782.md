# K782. A guest is restarted beside a paused guest of its group

- **Status:** fixed
- **Rank:** 4
- **Test:** `Placement.APausedGuestKeepsItsGroupAway` in `src/ha/placement_test.cc`
- **Found by:** a tester of 0.5.0

## How it showed

One survivor had a paused guest of the group, and the other was empty. The lost guest went to the first.

## Cause

The packing passed over a paused guest for its memory, which the host's offer allows for, and so for its group too.

## Fix

It counts the group. A drain uses the same code.
