# F1. A host that joins just after a restore can be reset when it loses a second disk

- **Status:** open
- **Rank:** 4
- **Test:** `RestoredJoins.RenewOnThatDiskWithAnySeed` in `tools/sim/open_bugs/restored_joins_test.cc`
- **Found by:** the work on disk format 3
- **Known issue:** A host that joins within a second of an array's restore, and then loses its path to another array before the first has caught up, can be reset. Wait until `tenure status` shows a restored disk as `ok` before you start hosts.

## How it showed

`ShortOfADisk.AHostThatJoinsJustAfterARestoreRenewsOnThatDisk` passes with its own seed, and failed when another change moved its timing. The same story fails with 4 of 16 seeds.
The host expires with "1 of 3 can be used", and the restored disk "is catching up".

## Cause

One cause is fixed: a running peer stayed a witness against the disk after it had renewed there. That leaves 8 of 60 seeds, of 21.
In the two that were traced, the host had taken an ID whose last claim was lost. It probably waits for the restored disk to drain for that ID, and an unshared disk gives no drain check.
