# X11. With the cache, overloaded or slow arrays delay a failover for longer

- **Status:** open
- **Rank:** 4
- **Test:** `NarrowCaches.LetNoOverloadDelayAFailover`, `SlowCache.LeavesAFailoverWithinItsPromise` in `tools/sim/open_bugs/narrow_caches_test.cc`
- **Found by:** `scripts/test-cached`
- **Known issue:** In a cluster that uses the cache, a failover can be 0.2 s late beside one array that takes about a second. On arrays of about 6 IOPS a host, the losers of a race for a dead host's leases can hold up other acquires for half a minute. Let only a few hosts wait for each lease.

## How it showed

Both stories are of small clusters, with the cache forced on and groups of two. In the first, 100 hosts ask for 200 leases a second, on fair arrays of 625 IOPS. A dead host's leases had not moved after 55 s.

At full size it is no better. One simulated run at `462efb08` had 1,000 hosts with [K19](K19.md)'s load: 1,250 acquires a second, on fair arrays of 6,250 IOPS and 42 MiB/s.
In 68 s none of 150 leases moved, and 151 acquires were granted. Nobody was reset.

## Cause

Without a cache, a host's waiting claims share one write and one read. With it, each has a page, a flag and a note, so a backlog makes every round longer.
In a trace of the story, hosts withdrew their claims for the takeover and then made them again, and those pages were the commonest requests.

Beside one slow array, a claim waits for it three times and not two: for the page, the flag and the read.

## Tried

The model is that load on 200 hosts of a cluster for 975, with 40 racers. Each figure is one run.

| Change | The story | Leases moved in the model's 68 s |
| --- | --- | --- |
| None | Fails | 4 |
| Hosts in trouble drop their pages (`32de8407`). It acts only with up to 1,280 open IDs, and such clusters now have no cache. | Passes | Not run |
| While most disks have been slow within 15 s, a host has ordinary claims open in only two rows | 48 s | All, in 62 s |
| In its place, only one claim is in its first round at a time | Fails | 29 |
| That, only once pulses are slow | Fails | 5 |

A form of the third is now built, as [the limit on claims](../kept-waits.md). With 24 real hosts at 120 a second on 750 IOPS, a failover takes 48 s, as it did. The story still fails.
On a format for 2,000, with the story's load and 15 MiB/s, 13 of 20 leases had moved after 75 s. With its 3 MiB/s none had.
In the story's own small cluster, hosts drop their pages after 26 s and take them up again during the takeover, by urgent sweeps.

Before that, the third was the one to go on with. It must spare large batches, and a claim that waits for a dead rival must not hold up the rest. It has not been timed on a healthy fleet at its limit.

## Since then

At full size, the failover now takes 40.0 s, and about 130 acquires a second are granted until then: see [overload](../racers-and-overload.md#overload). `scripts/bench --sim narrow-cache` runs that load.

Both stories still fail. The first has 134 IDs and a cache, which no real format has. With so few IDs, hosts drop their pages on slow disks, and none of this applies. It moves 15 of its 20 leases in time.
