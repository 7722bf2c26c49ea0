# O13. On slow arrays with bouts of errors, a failover is later than in 0.2.0

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_failover_that_meets_a_second_of_errors_meets_its_target` in `tests/test_overload.py`
- **Found by:** CI
- **Known issue:** If the array of a dead host's images is slow and fails for a second every 15 s, while another is down or slow too, its leases can take up to 80 s to move. Let standbys wait that long, and mend either array.

## How it showed

Two rows that CI runs missed their targets on seed 1. Nobody was reset. These are simulated failovers at 800 hosts, for seeds from 1 up:

| Row | Target | Release 0.2.0 | Now |
| --- | --- | --- | --- |
| `one-away`, fair | 50.9 s | 47.3, 46.9, 46.3, 46.6, 49.2 | **53.6**, 45.7, 44.3 |
| `two-slow`, random | 64 s | 62.3, **70.6**, 60.9, 62.0, 63.6 | **78.7**, 54.3, **69.5** |

With seed 3, `one-away` also missed its p99 after the trouble, with 0.4 s. Each row met and missed its target in turn as unrelated changes moved the schedule.

## Cause

Only traced in part. In both runs a winner's write failed in a bout of errors, so it had to drain before it could claim. Its later requests then went out
seconds apart, as those that give way to a takeover do, though they were the takeover's own. Drain checks and ballots are longer since [G1](G1.md) and [P1](P1.md), so
more of them meet a bout. [O5](O5.md) is the same kind.

## Fix

None was built. The one to try is to keep a takeover urgent from its first claim to its last grant, drains of its own failed writes included.
The rows keep their workloads, seeds and targets, and are expected to fail. A reset, any other miss, or a failover over 90 s still fails the suite.

## Cost

None.
