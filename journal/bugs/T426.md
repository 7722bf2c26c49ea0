# T426. With the cache, idle hosts that have just joined nearly fill the narrowest arrays

- **Status:** open
- **Rank:** 4
- **Test:** `NarrowCaches.LeaveRoomForWorkAfterABoot` in `tools/sim/open_bugs/narrow_caches_test.cc`
- **Found by:** a second reading of `tools/sim/stories/table_only.txt`
- **Known issue:** In a cluster of over 960 hosts, if the arrays slow to 2 IOPS a host just after the hosts start, idle hosts use nearly all of that for minutes. Let requests wait longer.

**This is a regression.**

## How it showed

Two stories of `PulseCosts` allow 1.4 requests a second for each host, on arrays that give 2. They fail with the cache forced on.
So does a cluster of 200 hosts with the usual groups: 1.74 with its cache, and 0.96 without. Nobody was reset.

## Cause

In a trace, the largest excess was drain checks. A quarter of the hosts heard no voter within their probation, so they stopped listening, and each checked the disks for itself for over a minute.

## Tried

On slow disks, such hosts went on listening, and spread their checks over 60 s. That removed nearly all the checks, but other reads took much of the room: 1.54 requests a second, where there were 1.71.
