# R345. In a small, overloaded fleet with an array away, a host can be reset after a takeover

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_no_host_is_reset_when_the_fleet_stops_giving_way` in `tests/slow/test_ended_takeovers.py`
- **Found by:** the work on [R601](R601.md)

## How it showed

At 100 hosts and 25 acquires a second, `one-away` under `fair` reset a host on 3 seeds of 30. Without R601's fix, none of the 30 did.

## Cause

In three traces the host was an heir, whose 75 guests started on the slow array just after a bout of errors. The fleet's drain checks and ballots had filled that array.
The guests queued some 400 requests on a share of 2.5 a second, and the pulse waited behind them. That is [O10](O10.md), which stays open. Before R601, the fleet was still idle as the guests started.

Those requests are the reads with which a simulated connection proves itself. The lab's client sends none, but a guest that boots does read.

## Fix

R601's fix is undone in part. While every majority has a disk that keeps failing, lookouts go on announcing a takeover for one fence time after its verdict is due.

| Tried | Seeds with a reset |
| --- | --- |
| Nothing | 6 of 100 |
| Lookouts have the fleet give way once a pulse has been stuck on a minority for 10 s | 5 of those 6. Drain checks and the lookouts' own reads kept the array full. |
| R601's fix undone | 0 of 300 |
| Undone for 20 s, on a lookout with a failed write of its own | 1 of 150 |
| Undone for a fence time, on disks that keep failing. Kept. | 0 of 300 |

## Cost

On such disks, other acquires give way for up to 43 s after a verdict, even if the leases have moved. Guests that start later than that get no such room.
