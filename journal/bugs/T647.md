# T647. After a restore of every disk, `tenure-ha` starts a guest that was stopped, from an old definition

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_backups_guests_are_not_taken_for_lost`, `test_but_those_of_a_power_loss_are` in `tests/test_restored_backups.py`
- **Found by:** a second tester of the operator's tools, who wrote none of the code

## How it showed

The disks were backed up while a guest ran. It got a new definition, and was stopped. After the runbook's restore, `tenure-ha` started it as it was in the backup.

## Cause

To the disks, a restore of them all is the same as a power loss at the time of the backup, after which the guests must come back.

## Fix

Each daemon notes in its state folder how far its pulses have taken the generation clock. A maintenance on such a host sees that no disk got so far, and refuses to keep lost guests. `--forget-lost` always empties the list, and the runbook says to give it.

A maintenance on another machine cannot tell. So if it keeps a guest, its headers say how far the old disks had come, and a host with a later note refuses to join. Further maintenances keep that date until a host has run. What is left is [R520](R520.md).

## Cost

A write to the local page cache each second, and 8 spare bytes of the header. After such a restore, the operator starts the guests.
