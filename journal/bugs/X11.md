# X11. With the cache, overloaded or slow arrays delay a failover for longer

- **Status:** open
- **Rank:** 4
- **Test:** `NarrowCaches.LetNoOverloadDelayAFailover`, `SlowCache.LeavesAFailoverWithinItsPromise` in `tools/sim/open_bugs/narrow_caches_test.cc`
- **Found by:** `scripts/test-cached`
- **Known issue:** In a cluster of over 960 hosts, a failover can take over 55 s while acquires overload narrow arrays. Beside one array that takes about a second, it can be 0.2 s late.

## How it showed

Both are stories of small clusters, with the cache forced on and groups of two. Neither has been measured with groups of 64.

100 hosts ask for 200 leases a second, on fair arrays of 625 IOPS. A dead host's leases had not moved after 55 s. Without the cache they have.

## Cause

Such an array gives some answers promptly, so hosts do not count it as slow for long, and keep their pages. Rounds that are under way then go on writing pages, flags and notes through the takeover.

Beside one slow array, a claim waits for it three times and not two: for the page, the flag and the read.

## Tried

Hosts dropped their pages and read the table once a takeover was announced on slow disks. Pages and flags still took much of the arrays' time, and the story still failed.
