# R501. A host that never saw disks being added can join a disk that is restored to before that

- **Status:** no fix possible
- **Rank:** 1
- **Test:** `test_a_host_that_saw_nothing_of_the_new_disks_gets_no_held_lease` in `tests/test_restored_backups.py`
- **Found by:** the work on K215
- **Known issue:** A host that has been off since `--add-disks`, and still has the old list, can get a held lease if the old disks are restored to before that and it reaches them before any running host does. So it can after `tenure disk add`, `remove` or `replace`, if it reaches a majority of the former disks that knows nothing of the change. Edit the list on hosts that are down too, and unmap each disk that has left.

## How it showed

The holder had lost its path to disk 0, which was then restored to when it was the only disk. A host with the old list, which had not run since, joined there and was granted the held lease.

## Cause

That host reads a sound cluster of one disk. It is the same to it as if no disk had been added, so only a running host can [close the disk](K215.md), and only if it gets there first.

## Why no fix is possible

Let the holder H have disks 1 and 2, and the rival R have disk 0, so that they share no disk.

- H reads what it would if array 0 had died. It has a majority, so it keeps its lease.
- R reads what it would if no disk had been added, and every host had stopped at the time of the backup. Its own notes agree, as it has not run since. It must then join, and be granted the lease.

Neither reads anything that the other wrote after the backup, so no wait or rule tells either which run it is in. The restore erases whatever `--add-disks` could leave on disk 0.

| Also considered | Why not |
| --- | --- |
| Hosts need a majority of the old disks too, until each old host has been seen with the new list | The loss of array 0 then resets the cluster, which is what the disks were added against. A new host with the old list, as in the test, still gets in. |
| Withdraw `--add-disks` | A new format on three disks has the same two runs once disk 0 is restored. |
| A host joins only on an operator's word | The fleet must come back from a power loss by itself. |

Changes of disks while guests run leave the same two runs: see [S903](S903.md) and [the number of disks](../number-of-disks.md). A tester agreed for a replaced disk.

## Checked

A second reader, who wrote none of this, checked it against the brief alone. It stands. The brief's hosts talk only through the disks, and it wants leases moved after a power loss, which is what R reads.
H has done nothing but lose a minority, and R has no way to hear of it. The brief does not ask for added disks, but any move to other disks leaves the same backup.

A third reader, a model that wrote none of this, checked it for disks that are added or removed while guests run, and tried each row once on real daemons. **It stands.**
R reads only copies from before the change, so it reads a sound cluster after a power loss, with a minority down. H has lost at most a minority of its own disks.

| Change | Restored to before it | R, which was off | R, which saw the change |
| --- | --- | --- | --- |
| One disk to three | The first | **Is granted H's lease** | Does not join |
| Three to five | Two of the first three | **Is granted it** | Does not join |
| Three to five | One, and R reaches two | Does not join | Not tried |
| Five to three | Both that left, and one that stayed | **Is granted it** | Does not join |
| Five to three | The one that stayed, and R reaches those that left too | Does not join | Not tried |
| Three to five, and then two of the first leave | Both that left | **Is granted it** | Does not join |

So a change never lowers the number of restores that it takes: each of the former disks has the step in its header first, and a whole majority of them must forget it.

The last row is the easiest to meet. None of the cluster's present disks has any fault, and no running host can get there first, as hosts close a disk two fence times after it has left.
Hosts could go on watching such disks, but R may be the only one to reach them, so that would narrow the gap and not close it. Only the contract's rule does: unmap each disk that has left.

## Cost

None.
