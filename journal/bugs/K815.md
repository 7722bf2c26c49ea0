# K815. After 2,000 hosts lose power, their leases are back only after 204 s

- **Status:** open
- **Rank:** 4
- **Test:** `test_two_thousand_hosts_have_their_leases_two_minutes_after_a_power_loss` in `tests/slow/test_fleet_limits.py`
- **Found by:** a stress test of 0.5.0, on real processes
- **Known issue:** After a power loss of 2,000 hosts, the last joined after 154 s, and 300,000 leases were back after 204 s. The limit is about 66 s.

## How it showed

In one run on one machine of 32 cores, half of the hosts joined after 106 s.

## Cause

It is not traced. The arrays served 40,000 to 47,000 of their 50,000 requests a second meanwhile, and the processors were full too.

## Left to try

Find which reads each host makes that one could make for all.
