# A status that does not read the leases

## The problem

A plain `tenure status` read every area and sent every lease to the command, only to print their number. The target is 500 ms with 300,000 leases.

## Options

| Option | Time |
| --- | --- |
| Read them all, as `--all` still does | 3.3 s, and 4.4 s at worst |
| Count them in the daemon | Not built. It would still read every area, on the thread that renews. |
| **Each pulse carries its host's count** | 32 ms, and 36 ms at worst |

Those are three runs of `scripts/time-status --hosts 200 --leases-each 1500`, on 32 cores with a load of 100. Three hosts on disks that were formatted for 2,000 took 79 to 106 ms.
It has not been timed with 2,000 running hosts.

The sum counts a shared lease once for each reader, includes claims, and cannot say how many leases are draining. So it says "about", and is used only past 10,000.
`--json` (7.7 s), `--host`, `--guest` and a status from the disks (6.1 s) still read everything.
