# R221. When 500 hosts boot on slow arrays, the last few take over two minutes to join

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_fleet_boots_on_slow_arrays_within_two_minutes` in `tests/slow/test_slow_boots.py`
- **Found by:** a developer, while timing the fix of [S1](S1.md)
- **Known issue:** If hundreds of hosts boot at once while two arrays take half a second for a request, a few can take over two minutes to join. Give each host a `host_id`.

## How it showed

In the `slow-boot` row, 494 hosts joined within 90 s, and six only as the arrays recovered, at 129 s. Before S1's fix that seed took 85 s, and the next seed missed too.

## Cause

A joiner drains for hundreds of IDs at once. If some peer seems to lack a disk, `Drains::keep_posted` then looks eight times at each ID's notice. One traced host had over 6,000 such reads queued on each slow disk, and its next claim waited 80 s behind them.

## Fix

On three seeds, the last host joined after:

| Change | Seconds |
| --- | --- |
| None | 130, 131, 87 |
| One look for each page of notices, in place of each ID | 81, 84, 84 |
| A back-off that grows with the latency | 129, 114, never |
| Claims that meet are settled on the quick disk | 131, 130, 130 |
| That, with one look for each page | 129, 92, 89 |

The second row is the fix to take. It is not in yet, as `StrandedRecords.HoldUpOnlyTheirOwnLeasesAndForAFenceTime` then fails on its own seed, and on 1 of 20 others.
On its own, the ID that its host asks for is a dead peer's, so the host joins only after the wait that the story expects to see.

## Cost

None.
