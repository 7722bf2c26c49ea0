# U21. With 1 s pulses, waits for hot leases on full arrays take twice as long

- **Status:** open
- **Rank:** 4
- **Test:** `test_no_wait_for_a_hot_lease_times_out` in `tests/slow/test_hot_rows.py`
- **Found by:** the `hot` row in the simulator
- **Known issue:** At 800 hosts, on arrays that hot leases fill and that serve small requests first, most waits can last over 20 s. Ask again, or wait longer.

**This is a regression.** It makes [O9](O9.md) worse.

## How it showed

These are single runs of `hot` under `two-lane`, each of 14,400 to 15,070 waits of 20 s. Under `fifo`, seed 1 grants every request.

| Pulses | Seed | Timeouts | p50 | p99 |
| --- | --: | --: | --: | --: |
| Every 10 s | 1 | 0 | 2.0 s | 9.8 s |
| | 2 | 1 | 2.5 s | 12.4 s |
| Every second | 1 | 1 | 4.0 s | 13.7 s |
| | 2 | 14 | 6.0 s | 16.5 s |
| The same, on LUNs | 1 | 2 | 5.6 s | 15.4 s |
| The same on NBD, with records read back only every 10 s | 1 | 1 | 3.0 s | 12.0 s |

With pages, seed 1 has 10 timeouts, a p50 of 4.7 s and a p99 of 14.9 s.

**With the cache it is far worse.** At `e69769d2`, seed 1 had 10,508 timeouts in 14,400 waits. Under `fifo` a grant then cost each array about 45 requests, so the row
needs nearly all their IOPS. The hosts also take up their pages during it. The collapse itself was not traced.

A waiter in line has since glanced at one disk's table instead. In 3 s of the row, with waits of 6 s and no other leases, that cut the timeouts from 152 to 2 of 3,220.
The whole row has not been run again.

## Cause

The row asks for more than the arrays can serve, so its queues grow for as long as it lasts. Each host now writes a pulse every second, and reads back that and any record that has changed.
So each array gets 13,400 requests a second where it had 9,500, and the small ones go ahead of the ballots' table reads.

## Options

The table's last line wins back half of the wait. It still misses the target, and a silent rollback would go unseen for longer ([G6b](G6b.md)).
Waiters that raised no flags would save about 4 of the 45 requests.
