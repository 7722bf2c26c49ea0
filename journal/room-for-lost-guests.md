# Which lost guest gets the room

Three bugs had one cause: a host gave room to a guest before it knew of one that needed it more.
In [K612](bugs/K612.md) it had not listed that guest, in [K633](bugs/K633.md) it did not count size, and in [K634](bugs/K634.md) the wait that hid the guest was also made when there was no outage.

There is no leader and no network, and no host knows what room another has. A host can see only that a guest is still lost.

That is still so after a power cut, and for guests that [a packing](packing.md) leaves over.

## The rule

Guests are in one order on every host: by priority, and then by size. Before a host claims a guest, it keeps room for every earlier guest whose turn here is near, until it sees that guest go.
The order has no cycle, so the first guest never waits for another.

| Part | Why |
| --- | --- |
| After an outage, the first 8 places of a line list its guests at once. | A host that is back claims its own guests at once, and others' only after 10 s. In a fleet of over 64, that is about six hosts for each estate, and none for one estate in 400. |
| Those places keep room however long a turn is. | With 60,000 guests lost a turn is 12 s, so none was within the old limit of 10 s. |
| A host that has kept room goes on doing so. | A new view draws a new line, in which it may be far behind hosts that are full. |
| Size counts only if the guest's own host is not back. | Otherwise each host would hold its small guests back for others' large ones after every power cut. |
| Claims wait up to a drain time if some host that failed with this one has no estate yet. | Verdicts come a moment apart. No lease can be won before the drain anyway. |

## Options that were not built

| Option | Why not |
| --- | --- |
| Publish each host's free memory | It needs a new field in every pulse or will, and a view of all 800 hosts just when that costs most. It is what a placer needs to do better than first fit. |
| After an outage, have every host wait 10 s and list every estate | 640,000 lists in a fleet of 800, and 10 s more on a target that is missed already. |
| Keep room only for the largest guest | Two large guests that fit only on one host lose the second place. The test has that case. |
| Keep room only for guests of twice the size | Of 7 GiB and 5 GiB, the smaller can take the only host that has 7. |
| Wait for every silent host's verdict | One that died 10 s later would hold up the first death's guests for 10 s, even with room to spare. |

## What it costs

These are single runs of `TestFleet`, in simulated time: real services over a table of leases. Starts take 1 s, and each host has 150 GiB to spare. Times are from the drain until the last guest runs.
Each cell has the time and the names checked, before and after. A check reads two sectors from each disk.

| Guests | One of 800 hosts dies, with 150 | 40 such hosts | Power cut: 60 hosts, with 75 each | Power cut: 400 hosts |
| --- | --- | --- | --- | --- |
| All of 1 GiB | 1.1 s, 445: the same | 1.1 s, 6,000: the same | 9.6 s, 4,500: the same | 8.5 s, 30,000: the same |
| Six sizes, 1 to 32 GiB | 1.1 to 1.6 s; 445 to 3,399 | 3.5 to 5.5 s; 8,993 to 13,444 | 9.6 s; 4,500 to 34,117 | 8.5 s, 30,000: the same |
| Any size, 1 to 17 GiB | 1.1 to 1.7 s; 445 to 4,673 | 1.1 to 1.4 s; 6,000 to 6,949 | 9.6 to 9.8 s; 4,500 to 39,931 | 8.5 s, 30,000: the same |
| Six sizes and three priorities | 1.4 to 1.7 s; 1,563 to 3,949 | 5.6 s; 18,774 to 19,054 | 9.6 to 9.8 s; 4,500 to 77,421 | 8.5 to 9.4 s; 30,000 to 154,814 |

The second and third rows are what size costs by itself. The last cell is what early lists cost by themselves. Ballots rose by 3% at most, and statuses not at all.
The table's disks are never slow, and the lab's runs at 800 hosts were not repeated, so what the extra checks cost on busy arrays is not known.
