# K813. With one array down and the others under 0.25 s, a failover takes 79 s

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_failover_takes_a_minute_at_most` in `tests/test_dead_arrays.py`
- **Found by:** a stress test of 0.5.0, on real processes
- **Known issue:** With one array down and the others at 20 to 220 ms, a failover can take 80 s. Vote the dead array out.

## How it showed

Twelve hosts and no load. The last lease moved after 78 to 79 s in three runs, and after 42.5 s at 20 to 60 ms.

## Cause

The gaps of [K812](K812.md). A judge with a gap waits a second fence time.

## Left to try

K812's fix.
