# Filters that fill up

A record's filter has 3,072 bits and 8 probes. By the usual formula one test matches falsely 1 time in
a million at 75 leases, 0.3% of the time at 250, 8% at 500, 54% at 1,000 and always at 4,000. A false
match costs a read of that host's whole area: 42 KiB at 1,000 leases.

Measured in the simulator on `2ad22ca`, with arrays at 0.5 ms, 50,000 IOPS and 1,000 MiB/s. The full hosts
had padded filters and areas rather than real leases. A cold start is 75 new leases on every host.

| Hosts | Full ones | Lone, p50 ms | Batch of 75, p50 ms | Cold start, s |
| --- | --- | --- | --- | --- |
| 800 | none | 1.9 | 3.0 | 0.5 |
| | 1 with 1,000 / 4,000 | 3.7 / 3.9 | 4.2 / 3.9 | 1.5 / 0.6 |
| | 80 | 8.9 / 16 | 54 / 342 | stuck: at most 3 grants in 12 s |
| | all | 468 / 109 | 4,460 / over 5,000 | not run |
| 2,000 | none | 2.7 | 4.6 | 5.0 |
| | all with 250 | 7.1 | 24 | not run |
| | 1 with 1,000 / 4,000 | 4.6 / 4.7 | 6.7 / 4.7 | 10.0 / 3.3 |
| | 200 | 68 / 32 | 344 / 1,758 | not run |
| | all | 1,347 / about 10,000 | over 5,000 | not run |

So a few full hosts cost a round trip or three, and a tenth is a cliff. These options were tried
with 80 of 800 hosts at 1,000 leases:

| Option | Lone | Batch | Cold start |
| --- | --- | --- | --- |
| As it was | 8.9 | 54 | stuck |
| 4 probes for all | 7.9 | 42 | not run |
| Probes chosen by each host (2 here) | 7.7 | 36 | not run |
| That, and the record says which states occur | 6.6 | 14 | stuck |
| No limit on the cache of areas (it was 1 MiB) | 8.5 | 8.5 | 5.8 |
| All those, and no first look at a full host | 4.7 | 5.0 | 2.7 |
| A false match reads only 8 KiB (emulated) | 8.1 | 7.4 | 3.8 |

The guess was that the number of probes would matter. It hardly does: 3 bits a lease cannot be made
to work, and at 4,000 leases every choice gave 16 ms. The cliff is the cache. Each bid walks the suspects in
its own order, so once their areas do not fit, each is read again and again.

The probes stay at 8. The state bits cost nothing and are in. A cache for 80 such hosts needs over
3 MiB of a daemon that aims at 16, and only moves the cliff. With those bits, a cache of 2 MiB and at most 12
area reads under way (`45fbd7f`), 80 hosts with 1,000 real leases make a lone acquire 5.7 ms and the others'
cold start 7.3 s. To remove the cliff, one read of an area must
serve every open bid, or a name's hash must say which sector to read. Neither was built here.

The first of those was built later, and that cold start now takes 1.6 s: see
[crowds-and-overload.md](crowds-and-overload.md). [Pages](pages.md) are the second.
