# Lost leases and definitions

## The problem

A lost guest and a stopped one both read `free`. A dead host's area shows what it held, but the ID's next holder writes over it: 12 of 36 names outlived a power loss.
The hard part is the other direction. Tenure does not remember a released lease, so nothing shows that a lost one has since run and been stopped.

## Options

| Option | Why not |
| --- | --- |
| List the dead host's area, and have heirs keep its entries | Others act on one disk's word that an entry is gone, so a majority can show a released lease as held. Dead hosts' areas are not caught up after a restore. An heir has room for 4,096 entries in all. |
| A table by name, written under the lease | A list reads 300,000 sectors, and hosts must agree on who has each. |
| Receipts in the taker's own sectors | A rescue must read every host's. After a power loss, 75 guests a host fit in one sector, and 225 leases do not. |
| A lock on each dead host's list | 150 rescuers queue for it, and the death of one stops the rest for a fence time. |
| One pool for all definitions | It needs 0.2 GiB at 800 hosts and not 2.1, but also a protocol to share it out, with drains. |
| **A will for each ID, and a sector for each receipt** | Chosen. It reads no record or area, so it does not depend on their layout. |

## What it costs

- The disks are five times as large, and so are a format and a repair.
- A lease that is held for over 20 ms costs each disk three more writes, which a host makes at most once a second for all its leases. Its release or offer is two writes in a row, and not one.
- A host that hears no answers can no longer release such a lease, since the second write waits for the first.
- A takeover waits for one more write, and makes another after its grant.

## What failed

- **Receipts after the drain.** With 150 hosts racing for 150 leases at 900 IOPS, the failover went from 41.4 s to 44.7 s, since each receipt queued behind the losers. On slow disks a winner now writes its trial during the drain, unless the lease has a definition. With its reads and that write in the urgent lane, three seeds take 41.3 to 41.9 s, against 40.5 to 42.0 s with no wills. Making the whole host urgent took 47.8 s.
- **Taking the union of the versions that a grant reads.** It misses an item if one disk has the drop, one is far behind, and the unread one lists it. Hence the drop in two steps.
- **One sector for both a rescue and its receipt.** A failed rescuer's late write would wipe out the receipt.
- **A random pause before a sweep.** On disks that take 3 s, 200 hosts all began before the first note landed. They now go by rank, and of several that begin together only the last goes on.

`model/wills.pml` checks the rules, and shows that each is needed. It was written after the first code, and before that had run. One seed in seven adds a cluster whose clients define, stop and rescue guests.

## Left open

- A receipt that a live host's kernel keeps through two more deaths of the ID could land on a later item's receipt, on that disk.
- Nothing scrubs a definition's sectors. A bad one is read from another disk.
