# O13. On slow arrays with bouts of errors, a failover is later than in 0.2.0

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_row_meets_its_targets` in `tests/test_overload.py`
- **Found by:** CI

## How it showed

Two rows that CI runs missed their targets on seed 1. Nobody was reset. These are simulated failovers at 800 hosts, for seeds from 1 up:

| Row | Target | Release 0.2.0 | Now |
| --- | --- | --- | --- |
| `one-away`, fair | 50.9 s | 47.3, 46.9, 46.3, 46.6, 49.2 | **53.6**, 45.7, 44.3 |
| `two-slow`, random | 64 s | 62.3, **70.6**, 60.9, 62.0, 63.6 | **78.7**, 54.3, **69.5** |

With seed 3, `one-away` also missed its p99 after the trouble, with 0.4 s. Each row met and missed its target in turn as unrelated changes moved the schedule.

## Cause

A takeover was urgent only while an attempt ran. Three waiters raced, and the senior kept its claim until the others had withdrawn theirs. Those withdrawals, the
drain checks that they needed after a bout of errors, and the senior's polls all gave way to the takeover itself, one request in 3.5 s. In `two-slow` that cost 15 s.
A record could also be 3.5 s ahead of its area, which held up every reader.

## Fix

A host stays urgent from its claim until that has won, or its withdrawal is on a majority. None of its lanes gives way meanwhile. A write that has begun does not rest
between its sectors. The rows are unchanged, and are ordinary tests again.

Only the order and the pace of requests changed. A grant needs the same verdict, ballot and drain check as before, so no dead host's write can land any later.

## Cost

A host whose rival hangs in mid-claim stays urgent until that rival's verdict.
