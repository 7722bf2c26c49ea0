# R430. Old data that a spare ID's holder never saw keeps its guests off the list while a disk is down

- **Status:** open
- **Rank:** 4
- **Test:** `SpareWill.WithOldDataThatItsHostNeverSawIsListedWhileAnotherDiskIsDown` in `tools/sim/open_bugs/unfilled_wills_test.cc`
- **Found by:** a second reader of [T423](T423.md)'s fix
- **Known issue:** If a host with a spare ID never reached a lock LUN that had old data, its guests are missing from `tenure lost`, which counts them, while another array is down. Start them by hand.

## How it showed

By reading, and then in its story.

## Cause

Only an ID's holder clears its slots, and old data cannot be told from a damaged receipt.

## Fix

T423's fix needs the holder to reach the disk. Another host could clear the slots, but a late write of that would wipe out a receipt, as in [R403](R403.md).

## Cost

None yet.
