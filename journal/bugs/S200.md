# S200. With the cache, pages kept a crowded array full while a late host needed it

- **Status:** fixed
- **Rank:** 4
- **Test:** `LateReturns.FindRoomOnAnArrayThatIsOwedPages` in `tools/sim/stories/late_returns_test.cc`
- **Found by:** `scripts/test-cached`

## How it showed

[R341](R341.md)'s story reset its host on each of 6 seeds with the cache forced on: one array is stalled, another has 2.5 IOPS a host, and a daemon comes back after 29.8 s.

## Cause

The slow array had fallen behind, so each host's next version had dozens of pages for it. Once a takeover is on, the rest of a write that has begun is urgent, so that nobody waits for half an area.
So as the fleet gave way, 19 hosts each sent 16 pages at once. The array's queue grew to over 2 s, and the new daemon needs two round trips in 3 s.

## Fix

While a host's ballots rest on a disk, it sends that disk one page at a time. All 6 seeds pass.

## Cost

None on a crowded array, which serves as many pages a second either way. A host that is itself taking over is not held back.
