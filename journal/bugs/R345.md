# R345. In a small, overloaded fleet with an array away, a host can be reset after a takeover

- **Status:** open
- **Rank:** 4
- **Test:** `test_no_host_is_reset_when_the_fleet_stops_giving_way` in `tests/slow/test_ended_takeovers.py`
- **Found by:** the work on [R601](R601.md)
- **Known issue:** While one array is away, and the others are overloaded, serve hosts by turns and often fail writes, a host can be reset soon after a failover. Start fewer guests until the array is back.

## How it showed

At 100 hosts and 25 acquires a second, `one-away` under `fair` resets a host on 3 seeds of 30. Without R601's fix, none of the 30 does.

## Cause

Not traced. The fleet used to stay idle long after the takeover, which probably hid [O10](O10.md).

## Fix

None yet. A needless reset is worse than R601's late grants, so that fix should be undone if O10 cannot be mended. It stays for now, as `one-away` missed its targets on some seeds without it.

## Cost

None.
