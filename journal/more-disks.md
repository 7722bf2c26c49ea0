# Adding disks

## The problem

The count of disks was fixed by `format`. `maintain` refused a longer list, so the only way from 1 to 3 was a new cluster, which forgot the lost guests.

## Options

| Option | Why not |
| --- | --- |
| While hosts run | Old and new majorities need not meet, so it takes joint quorums in every ballot and verdict. |
| Raise the count, and leave the new disks to `disk repair` | One disk of three is no majority, so no host could join to repair them. |
| Merge the old disks' wills on to the new ones | It needs a second implementation of the sweep. |
| **In `maintain`, make each new disk a copy of an old one** | Chosen. With disks 3 and 4 copies of 0 and 1, a sector is on 3 of 5 just if it was on 2 of 3. |

## What an interruption must not allow

The first plan wrote the new count with the open headers. Killed after disks 1 and 2, it would have left them a majority of three, while disk 0 could still be
maintained as a cluster of one. So the count changes in a step of its own, while all are sealed, and old disks first. Until then a new disk's place lies beyond its count, and no run can leave a disk out.

The disks of an attempt that was given up could later be listed in the place of those that were added, and split the cluster in the same way. So each attempt has an ID, which the old disks get with the count.
