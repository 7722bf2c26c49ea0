# W17. The drain check passes under the backlog of a host with long queues

- **Status:** open
- **Rank:** 2
- **Test:** `Drains.ACheckOutlastsAsManyWritesAsItsOwnHostCouldLeave` in `tools/sim/stories/drains_test.cc`; `HeldWrites.ACheckOutlastsTheBacklogOfAHostWithLongerQueues` in `tools/sim/open_bugs/held_writes_test.cc`
- **Found by:** the check of the manual's limits
- **Known issue:** On a slow array that serves hosts by turns, a dead host's writes can land after a takeover if it had over 256 queued, and more than the other hosts' own paths take. Give all hosts the same queue depths (`tenure doctor` shows them), or format with a longer `--drain`.

## How it showed

In the simulator, a host dies with 1,024 writes queued in a slow array that serves hosts by turns. The rival's check passes after 257 probes, and it is granted leases whose writes can still land.

## Cause

Such an array serves one abandoned write for each probe. NVMe lets a host have 127 in flight for each processor and path, and a Fibre Channel adapter thousands.

## Attempts

A check now sends more probes than its own host's paths to that array take at once. That closes the case for a fleet whose hosts are alike: the first story fails under the mutation
`drain-outlasts-its-hosts-own-queues`. `tenure doctor` warns on each host that can have over 256 requests in flight.

What is left:

- A dead host with longer queues than the one that checks, or a checker that still runs 0.2.0. Each host would have to publish its depth on the disks, which is the next thing to try.
- Images on NFS or NBD, or on sessions that Tenure's disk does not use, whose depth is not counted.
- A host's checks for its own failed writes, which outlast 128 on one connection. The whole fleet can need those at once, so they were not lengthened.

## Cost

One more round for every 33 requests of depth. Two NVMe paths on a host with 64 processors take 16,256, so a check needs 493 rounds, where it needed 8. By that count it stays at 2 s while a round takes under 4 ms,
and takes 25 s at 50 ms. Such a host's failovers on a slow array are later than a minute, unless its queues are made shorter.
