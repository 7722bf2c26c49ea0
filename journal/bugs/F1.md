# F1. A host that joins just after a restore can be reset when it loses a second disk

- **Status:** fixed
- **Rank:** 4
- **Test:** `RestoredJoins.RenewOnThatDiskWithAnySeed` in `tools/sim/stories/restored_joins_test.cc`
- **Found by:** the work on disk format 3

## How it showed

`ShortOfADisk.AHostThatJoinsJustAfterARestoreRenewsOnThatDisk` failed with 21 of 60 other seeds. The host expired with "1 of 3 can be used", and the restored disk "is catching up".

## Cause

There were two. A running peer stayed a witness against the disk after it had renewed there.

And the host could take an ID whose last claim was lost, for which only a joiner drains. The restored disk was unshared until the verdict on a dead host, and gave no drain check, so the host could not write there.

## Fix

A witness that agrees is dropped. While a disk is unshared and not disowned, a joiner takes only IDs that have already drained there.

## Cost

If there is no such ID, the join waits until the disk is shared again, for up to a fence time.
