# W17. The drain check passes under the backlog of a host with long queues

- **Status:** fixed
- **Rank:** 2
- **Test:** `Drains.ACheckOutlastsTheBacklogOfAHostWithLongerQueues`, `Drains.SoItDoesIfTheyGrewAfterTheLastRenewal`, `Drains.SoItDoesIfTheRivalsDaemonHasRestarted`, `Drains.SoDoesTheCheckOfAMaintenance` in `tools/sim/stories/backlogs_test.cc`
- **Found by:** the check of the manual's limits

## How it showed

In the simulator, a host dies with 1,024 writes queued in a slow array that serves hosts by turns. The rival's check passes after 257 probes, and it is granted leases whose writes can still land.

## Cause

Such an array serves one abandoned write for each probe. NVMe lets a host have 127 in flight for each processor and path, and a Fibre Channel adapter thousands.
The host that checks did not know how many the dead one could have had.

## Fix

The bound in the header has since replaced this fix and its mutations: see [W20](W20.md).

A record that shows any lease also says how many requests its host's paths take. It is thus on a majority before each grant.
A daemon's checks outlast the most that it has seen in a record that may still matter, and its shorter checks then count no more.

Everybody who relies on a check for a dead host has read that record: whoever gives the verdict, takes the ID, or takes a lease. A lookout that adopts a stalled check now reads it first.
`tenure maintain` goes by the records too.

The record had no byte to spare, so the number is in four bits of the filter that no state uses. Tenure 0.2.0 ignores them, and passes them on with the filter when it takes a dead host's ID.
It does not say how long its own queues are, so a check also outlasts those of its own host. A check that a daemon of 0.2.0 makes is as short as it was, so the fix holds once every host is upgraded.

The tests fail under the mutations `drain-outlasts-the-dead-hosts-queues`, `drain-outlasts-its-hosts-own-queues`, `longer-queues-are-published`, `shorter-checks-count-no-more` and `maintenance-outlasts-the-hosts-queues`.

## Cost

One more round for every 33 requests of the deepest host's depth, rounded up to a power of two, on every disk. Two NVMe paths on a host with 64 processors take 16,256, so a check needs 497 rounds, where it needed 8.
By that count it stays at 2 s while a round takes under 4 ms, and takes 25 s at 50 ms. Such a fleet's failovers on a slow array are later than a minute, unless its queues are made shorter and its daemons restarted.

Images on other connections than Tenure's disks are [W20](W20.md).
