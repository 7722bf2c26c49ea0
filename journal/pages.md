# Pages

A record's filter [fills up](full-filters.md) past 300 leases. A ballot then read most hosts' whole areas, and each change rewrote its own ([K21](bugs/K21.md)).

## The choice

The plan was to replace the filter by 48 pages for every host. But a batch of 75 touches 38 rows, so a cold start of 800 hosts would read 16 GiB from each array, and take 16 s against a promise of 3.
Audits would be 48 times larger too. So the record stays, with a smaller filter, and pages are only an index:

- **The record names the version of each page and each stripe of the area,** in a byte each. An older copy is never believed, whichever disk has lost what. So audits, vouchers, blind trust and joins
  read only records, as before. `model/pages.pml` lets every read return any version that was ever sent.
- **Only a host with 128 entries has pages.** Any row may lack one, and is then looked up in the area. So a full row refuses nothing, and slow disks get two pages in a version.
- **A ballot reads its row from one disk, while it writes its claim.** The table then shows whether those pages are current.
- **A batch reads a host's area instead** if that is cheaper than its pages, and works the pages out.

## Figures

Each is one simulated run, with arrays at 0.5 ms, 50,000 IOPS and 1,000 MiB/s, and names of 40 bytes. Before is `b365d83`, and after is `f1cae25`. Low-numbered hosts ask more often.
*Uneven* hosts hold 150 leases on average, log-normally, up to 2,000. Every run passed the checker.

| Hosts x leases | Work | Before | After |
| --- | --- | --: | --: |
| 100 x 75 | A lone acquire, p50 | 1.34 ms | 1.34 ms |
| 100 x 1,000 | The same | 21.9 ms | 1.38 ms |
| | Read and written for it, on each array | 2,870 and 215 KiB | 135 and 14 KiB |
| | A batch of 150 | 83 ms | 6.9 ms |
| | Crowds of 10 for hot names, p50 | 930 ms | 95 ms |
| | Cold start | 3.5 s | 0.29 s |
| 100 x 500 | A lone acquire, with one array 20 ms away | 62 ms | 60 ms |
| 200 x 1,000 | 2,400 acquires a second, p99 | Not run | 8.4 ms |
| | 3,000 a second | Not run | Overloaded |
| 800 x 75 | A lone acquire | 1.96 ms | 1.95 ms |
| | 1,500 a second, which nearly fills the arrays, p99 | 101 ms | **172 ms** |
| | A batch of 150 | 4.3 ms | **5.0 ms** |
| | Cold start | 0.74 s | 0.75 s |
| | Failover of 150 leases, with 799 racers | 38.25 s | 38.23 s |
| 800, uneven | A lone acquire | 3.9 ms | 2.6 ms |
| | A batch of 150 | 15 ms | 12 ms |
| | Cold start | 3.9 s | 3.4 s |

These variants differ by a constant or two. *Plain* rows were emulated with pages on every host and a filter that matches everything, so they still read the table too.

| Variant | Cold start of 300 x 75 | Of 100 x 1,000 | A batch of 150 there | A lone acquire at 60 x 2,000 |
| --- | --: | --: | --: | --: |
| As chosen | 0.12 s | 0.29 s | 6.9 ms | 1.4 ms |
| 12 rows | | 0.11 s | 4.0 ms | 55 ms, as the rows are full |
| Pages on every host | 0.42 s | | | |
| 48 plain rows | 1.62 s | | | |
| 6 plain rows | 0.35 s | | | |

Fewer rows suit batches, but 4,096 leases need over 40.

## What it costs

- The filter lost a quarter of its bits, and a LUN needs 5% more room.
- A dense host's claim and release are three writes each, and not two.
- A ballot still reads the whole table. That and the eight writes stop 200 dense hosts short of 3,000 acquires a second: see [flags and notes](flags-and-notes.md).

## Pulses

A batch of 3,900 among 100 such hosts took up to 860 ms of CPU in one turn of the event loop, the simulator's own work included. Bids now wait for the next turn after 30,000 filter matches, and the longest turn
took 210 ms. What is left is the work for each name.

## Memory

The roster keeps records and pulses only for IDs that have been used. 1,200 simulated hosts that boot over 12 s and then each take a lease need 2.1 GiB, and not 3.0.
If they boot at once it is 3.2 GiB and not 3.4, since all their audits are in memory together.

## Wrong guesses

- The first version made a lone acquire 1.9 ms. An idle host may have two requests in flight, so the page waited a round trip. It now passes on a quick disk. A wider window for every request broke the story of a hung disk.
- A failed write was at first sent again as it was. After a restore that is too little, so what to send is now worked out at each try.
- Allocating each record by itself cut the heap by 30%, and more than doubled the resident memory. Slabs avoid that.
