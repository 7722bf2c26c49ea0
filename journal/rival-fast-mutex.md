# Ballots by host against a fast mutex per bucket

Every ballot of ours reads a sector per host ID from two disks: 1.1 MiB at 800 hosts and 2.7 MiB at
2,000. A design with a constant cost might be better, so it was built. Commit `543fa77` has it in
`src/rival`, as `tenure-sim-rival`, and the next commit removes it.

## The rival

Each disk has buckets of 16 sectors: Lamport's X and Y, an exit sector, and 13 entries. A vote is
five requests in a row: write X, read, write Y, read, write the entry. The last also leaves the mutex.
Two more writes raise and lower the host's flag. A grant needs two disks' votes, and the third disk
is asked only after a split or a delay. A release is one write a disk, with no mutex.

- **Late writes.** No write to a shared sector is sent twice, and a flag stays up until its host's
  writes have ended. It also assumes that one write never lands twice, which ours need not.
- **A host that dies or hangs inside** keeps the bucket shut until its verdict and the disk's drain.
- **Buckets.** They fill the space of our areas: 85 a host, or 68,000 at 800 hosts.

It passed 4,000 seeds with the demands on `status` and refusals turned off and no disk that forgets
(on `2ad22ca`). Without its test of X, 827 of 1,000 seeds failed. Without its wait for the drain
none of 1,000 did, so that part rests on reasoning. The checker passed every run below.

## Numbers

Virtual time, three arrays at 0.5 ms, 0.2 ms of jitter, 50,000 IOPS and 1,000 MiB/s, 75 leases a host,
one run each, at `543fa77`. Each cell is **ours / the rival's**. I/O is per array, renewals included.

| | 100 hosts | 800 | 2,000 |
| --- | --- | --- | --- |
| Lone acquire, p50 ms | 1.4 / 3.2 | 1.9 / 3.2 | 2.7 / 3.3 |
| Batch of 150, slowest of 20, ms | 5.4 / 16 | 7.4 / 16 | 12 / 17 |
| Cold start, s | 0.02 / 0.96 | 0.51 / 7.6 | 8.9 / 24 |
| its requests, thousands | 0.6 / 36 | 8 / 331 | 39 / 1,071 |
| its MiB | 9 / 123 | 513 / 1,564 | 3,956 / 5,929 |
| Churn at 500 a second, p99 ms | 3.8 / 3.7 | 4.1 / 3.7 | 21 / 4.3 |
| at 1,000 | 4.0 / 3.9 | 5.9 / 3.9 | 2,092 / 6.4 |
| at 2,000 | 4.0 / 3.9 | 655 / 4.0 | 5,384 / 4.5 |
| at 4,000 | 4.6 / 4.2 | 2,761 / 4.2 | overloaded / 5.5 |
| at 8,000 | 106 / 11 | 4,071 / 1,840 | not run |
| MiB for 2 s at 1,000 | 117 / 26 | 787 / 68 | 2,172 / 70 |
| Storm with `fast` timers, s | 26.1 / 26.2 | 26.2 / 26.2 | 28.8 / 29.7 |
| its MiB, from the death on | 53 / 178 | 490 / 1,411 | 2,354 / 6,023 |
| Death in mid-batch: its names stuck, of 150 | 150 / some | 150 / 45 | 150 / some |
| other names refused, of 7,500 | 0 / 34 | 0 / 2 | 0 / 1 |

Churn is 2 s at each rate, on 60,000 names with Zipf's exponent 0.8. In the storm every peer asks for
a dead host's 150 leases. In the last test the host dies 2.8 ms into a batch, and other names wait 3 s.

The rival's cold start cannot go below 4 s at 800 hosts: 60,000 leases need ten requests each. Windows
of 4, 8, 32 and 96 passes in flight gave 7.6, 7.9, 7.2 and 9.6 s. The commit has one known bug. A
waiter that has never read the dead host's record misses its verdict, so those 45 names timed out.
With that one read added they came free after 26.5 s.

## The hybrid, on paper

Lone acquires would use buckets and batches would use records. But two hosts that want one name must
meet. If a lone acquire reads the table it saves nothing, and if a batch writes buckets it costs what
the rival's does. What is left is to split the names for good, say images by host and short locks in
buckets. That gets the better cell of each row except the last, at the price of two protocols to
prove, and callers who must agree on the kind of each name.

## Choice

Ours stays. The rival misses the targets for a lone acquire (2.5 ms) and a cold start (3 s), lets one
death block unrelated images, and would still need handover, fair queues, and a way to catch up
500 MiB of shared sectors on a disk that forgot.

It does win on churn, and by more than expected. Ours is bound by bytes at about 2,700 separate acquires
a second at 800 hosts and 1,100 at 2,000, and queues well before that. The rival carries 4,000 at any size.
If large clusters come to need that, split the names. The guess that it would win lone acquires with many
hosts was wrong up to 2,000: five round trips cost more than two and a long read. The lines
would cross near 2,800.

## What it found in ours

The first storm at 2,000 hosts, on `2ad22ca`, had granted nothing 31 s after the death. Every waiter
read the whole table within a second of the verdict, and renewals fell from 2,000 writes a second to 50.
Putting off that read while the disks were slow gave 39.8 s. Reading the records of the first four hosts
in rank instead gave 26.2 s. Pacing those reads always left three racers with 13 leases after 30 s, so they
must be paced only once that front is seen to race. As a patch on `45fbd7f`, this took the storm from
28.7 s and 2,272 MiB to 26.8 s and 930 MiB, and three racers took 26.4 s.
