# When to ask the third disk

A majority read asks the two quickest disks. It asks the third once the second has taken twice as long as the
first, and 2 ms more, or after 3 s if neither has answered. Two simpler rules were tried as patches on
`2ad22ca`, in the simulator: 800 hosts with no other leases, and 6 s of skewed churn. Cells are p99 in ms.

| Arrays | Acquires a second | Relative | Always all three | After 3 ms | After 20 ms |
| --- | --- | --- | --- | --- | --- |
| Healthy | 1,000 | 4.4 | 5.6 | 4.7 | 4.5 |
| Healthy | 1,500 | 9.0 | 78 | 12.5 | 9.7 |
| One paused | 1,000 | 5.6 | 5.9 | 5.7 | 5.9 |
| One at 50 ms and 50 MiB/s | 1,000 | 5.9 | 5.8 | 5.8 | 5.8 |
| All at a tenth of their IOPS and bandwidth | 300 | 7,654 | 8,826 | 8,769 | 8,704 |
| Calls of those 1,819 with neither a grant nor "busy" | | 1 | 174 | 195 | 203 |

Always reading three disks costs half as many bytes again (3,275 MiB an array against 2,215), and bytes are
what limits churn. A fixed delay does as well as the relative one until every disk is slow. Then it
fires on every read, and adds load just when there is too much.

The guess was that a paused disk would separate the rules. It does not, probably because a host's write
goes to all three disks first, and the read then prefers those that acknowledged it. The relative rule stays.
