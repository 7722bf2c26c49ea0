# R221. When 500 hosts boot on slow arrays, the last few take over two minutes to join

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_fleet_boots_on_slow_arrays_within_two_minutes` in `tests/slow/test_slow_boots.py`
- **Found by:** a developer, while timing the fix of [S1](S1.md)
- **Known issue:** If hundreds of hosts boot at once while two arrays take half a second for a request, a few can take over two minutes to join. Give each host a `host_id`.

## How it showed

In the `slow-boot` row, 494 hosts joined within 90 s, and six only as the arrays recovered, at 129 s. Before S1's fix that seed took 85 s, and the next seed missed too.

## Cause

Three claims in four are lost, and each that collides can waste its ID for a fence time. One late host was traced. It had drained for many IDs, and its 1,200 looks at their notices seem to have held up the read that its next claim needed.

## Fix

None yet. Without those looks more hosts were late, and more again if a host on probation drained for no ID. Both changes were undone.

## Cost

None.
