# U21. With 1 s pulses, waits for hot leases on full arrays take twice as long

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_no_wait_for_a_hot_lease_times_out` in `tests/slow/test_hot_rows.py`
- **Found by:** the `hot` row in the simulator

## How it showed

These are single runs of `hot` under `two-lane` at 800 hosts, with 14,400 waits of 20 s.

| | Timeouts | p50 | p99 |
| --- | --: | --: | --: |
| Pulses every 10 s | 0 | 2.0 s | 9.8 s |
| Every second | 10 | 4.7 s | 14.9 s |
| With the fix | 0 | 2.1 s | 10.0 s |

## Cause

The row asks for a little more than the arrays can serve, and pulses took the last room. The overload then fed itself:

- A host that joined a line read every waiter's area.
- Reads of the table queued while small requests did not, so a disk looked silent. Hosts withdrew their claims for a second, and surveyed every pulse.
- Polls went ahead of the reads that they waited for.

## Fix

[Each of those is damped](../hot-leases.md#long-lines). The arrays are still full, so [O9](O9.md) stays.
