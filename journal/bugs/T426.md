# T426. With the cache, idle hosts that have just joined nearly fill the narrowest arrays

- **Status:** open
- **Rank:** 4
- **Test:** `NarrowCaches.LeaveRoomForWorkAfterABoot` in `tools/sim/open_bugs/narrow_caches_test.cc`
- **Found by:** a second reader of `tools/sim/stories/table_only.txt`
- **Known issue:** In a cluster of over 960 hosts, if the arrays slow to 2 IOPS a host just after the hosts start, idle hosts use nearly all of that for minutes. Let requests wait longer.

**This is a regression.**

## How it showed

Two stories of `PulseCosts` allow 1.4 requests a second for each host, on arrays that give 2. They fail with the cache forced on.
So does a cluster of 200 hosts with the usual groups: 1.74 with its cache, and 0.96 without. Nobody was reset.

## Cause

Not traced. The hosts are still auditing and taking up their pages then.
