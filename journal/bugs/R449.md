# R449. After a power loss, a host that loses a disk before the first sweep gets no grant in time

- **Status:** open
- **Rank:** 4
- **Test:** `EarlyLosses.OfADiskBeforeTheFirstSweepHoldUpNoGrant` in `tools/sim/open_bugs/early_losses_test.cc`
- **Found by:** a second reader of the changed tests
- **Known issue:** Just after the whole fleet has restarted, a host that lacks one disk can have a request fail. Ask again, or with `--wait`.

## How it showed

[T861](T861.md)'s fix broke the first steps of `LateWrites.AnAcknowledgedWriteOfAnyKindIsReplayedOnOneDisk`.

## Cause

Until the first sweep, a read of the wills needs every disk that a peer uses.

## Fix

The host that loses the disk has begun the sweep itself, and its note holds its peers back. One fix had it stop and take that note back. That passed this story, but was undone: `Starvation.OneHostComparesSlowDisksWhileAThirdIsAway` then counted 62 writes, where 27 are allowed. Why was not traced.

Dropping that wait brings T861 back, which is worse.

## Cost

None.
