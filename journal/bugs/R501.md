# R501. A host that never saw disks being added can join a disk that is restored to before that

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_host_that_saw_nothing_of_the_new_disks_gets_no_held_lease` in `tests/test_restored_backups.py`
- **Found by:** the work on K215
- **Known issue:** A host that has been off since `--add-disks`, and still has the old list, can get a held lease if the old disks are restored to before that and it reaches them before any running host does. Edit the list on hosts that are down too.

## How it showed

The holder had lost its path to disk 0, which was then restored to when it was the only disk. A host with the old list, which had not run since, joined there and was granted the held lease.

## Cause

That host reads a sound cluster of one disk. It is the same to it as if no disk had been added, so only a running host can [close the disk](K215.md), and only if it gets there first.

## Fix

None while no running host reaches the disk, as in [G6b](G6b.md). Left to try: hosts that read their headers now and then, so that the two holders end once the path is back.

## Cost

None.
