# A401. A reader that joins its host's share skips the drain for a hidden holder

- **Status:** fixed
- **Rank:** 2
- **Test:** `HiddenHolders.AreDrainedForByAReaderThatJoinsItsHostsShare` in `tools/sim/stories/hidden_holders_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

As in [K704](K704.md), up to H's death. A reader with no image disk gets a share. A second reader on that host names A, and is granted in 4 ms. H's write lands 2.5 s later.

## Cause

Such a reader relies on the share's claim, and so skipped all of ripening. But that claim had drained only for the first reader's disks. A holder that added image disks skipped the wait too, and status showed the lease as free.

## Fix

All three go by the same [doubts](../hidden-holders.md) as any other request.

## Cost

None.
