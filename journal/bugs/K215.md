# K215. After `--add-disks`, a restore of one disk lets in a host with the old list

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_running_hosts_close_a_disk_from_before_others_were_added`, `test_a_host_that_was_refused_for_its_list_joins_no_restored_disk`, `test_no_host_joins_beside_one_that_runs_on_the_old_list` in `tests/test_restored_backups.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A cluster grew from one disk to three, and one host's list was not edited. Disk 0 was restored to before that. The host joined it as a cluster of one, and two hosts held a lease for good.

## Cause

The old header is a whole cluster. Running hosts ignored it, and the refused host kept no note of what it had seen.

## Fix

- A host keeps the newest header that it has seen in its state folder, even if it was refused. It joins no revision with fewer disks or a lower floor. `maintain` reads that file too.
- A running host closes such a disk, and puts the present count in its label. So neither a host nor a maintenance takes it with the old list.
- A host does not join while such disks are open and a majority of the old size. One with the old list may be running on them, which a maintenance with every disk finds out.

What is left is [R501](R501.md).

## Cost

If such a disk is restored while no host runs, none joins until a maintenance.
