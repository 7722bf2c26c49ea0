# S401. With one array down and another failing half the time, a failover takes over a minute

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_row_meets_its_targets` in `tests/test_overload.py`
- **Found by:** the row `flapping`, once claims ripened
- **Known issue:** While one array is down and another keeps failing requests for a second at a time, or the others are overloaded, a failover can take 65 to 80 s. Mend either array.

**This is a regression,** and part of the price of [R524](R524.md)'s fix.

## How it showed

In the simulator, on 800 hosts, the last lease moves after 82 s, where the row allows 60 s. The p99 just after the trouble is 2 s.
With one array stalled and two at the least capacity, a failover of 100 hosts takes 65 s, where it took 55.5 s.

## Cause

Failed writes and read-backs leave gaps in every host's pulses. The dead host fell silent in one, so it is outwaited for some seconds past its verdict, and the failing array is then drained a second time.

| 30 hosts | Failover |
| --- | --: |
| No ripening | 52.3 s |
| Claims ripen, and gaps are ignored | 60.6 s |
| With the second drain left out | 58.4 s |
| Every rule | 72.2 s |

## Fix

None is built. The verdict's own drain check could begin as late as the second, and serve for both.

## Cost

None.
