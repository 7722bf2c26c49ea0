# T647. After a restore of every disk, `tenure-ha` starts a guest that was stopped, from an old definition

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_backups_guests_are_not_taken_for_lost`, `test_but_those_of_a_power_loss_are` in `tests/test_restored_backups.py`
- **Found by:** a second tester of the operator's tools, who wrote none of the code
- **Known issue:** After every disk is restored, `tenure maintain` on a machine that has not run since the backup keeps the backup's guests as lost, and `tenure-ha` starts them as they were then. Run it on one of the hosts, with `--forget-lost`.

## How it showed

The disks were backed up while a guest ran. It got a new definition, and was stopped. After the runbook's restore, `tenure-ha` started it as it was in the backup.

## Cause

To the disks, a restore of them all is the same as a power loss at the time of the backup, after which the guests must come back.

## Fix

In part. Each daemon notes its last pulse in its state folder. A maintenance on such a host sees that every disk lacks it, and refuses to keep lost guests. `--forget-lost` now always empties the list, and the runbook says to give it.

A machine with no such note cannot tell. Left to try: the new header says how far the old disks had come, so that any host with a later note can hold `tenure-ha` back.

## Cost

A write to the local page cache each second. After such a restore, the operator starts the guests.
