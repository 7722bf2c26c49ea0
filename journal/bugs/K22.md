# K22. When many hosts die and all the others race for their leases, the failover is late

- **Status:** open
- **Rank:** 4
- **Test:** `test_they_move_within_3_s_of_a_single_failover` in `tests/slow/test_busy_fleets.py`
- **Found by:** the history does not say
- **Known issue:** If dozens of hosts die together and every other host waits for all their leases, the last can move up to 6 s late on narrow arrays. Let only a few hosts wait for each lease.

## How it showed

40 of 800 real hosts died with 3,500 leases, and 758 of those were unheld after 70 s, on too few cores. `scripts/bench --sim storm-40` misses its target too, but takes 27 GiB.

The test is a smaller model of that: 20 of 120 hosts die on narrow arrays, and 117 of their 1,750 leases are unheld after 70 s. With the usual arrays, 40 deaths among 140 hosts are on time.

## Cause

Too many judges, drain checks and losers filled the arrays. With [those mended](../storms.md#many-deaths-at-once), the model's last lease moves after 40.8 to 44.1 s, where 41.5 s is wanted.
The winners' claims still lengthen the rounds of the drain check, which must span four of its slowest. So do their writes to the wills.
At `272d28dc`, two seeds took 43.5 and 43.2 s. From the first verdict on, each array served about 13,000 requests, which is 6.5 s of its time. A third were for wills.

On the usual arrays, with 800 simulated hosts and 120,000 leases, 40 deaths with 1,200 leases and 760 racers took 39.0 s. One standby took 2,000 leases in 38.2 s.
Each is one run. `storm-40`, which has 3,500 leases, has not been run since.
