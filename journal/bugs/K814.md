# K814. With one array dead, a stall of 15 s gets free leases refused

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_stall_beside_a_dead_array_gets_no_free_lease_refused` in `tests/slow/test_fleet_limits.py`
- **Found by:** a stress test of 0.5.0, on real processes
- **Known issue:** If one array is dead and the others stall, free leases can be refused afterwards: a few at 800 hosts, and nearly all for 90 s at 2,000, where a failover was late too. Vote the dead array out.

## How it showed

21, 42 and 7,946 of 18,163 were refused at 800 hosts, and none under 0.4.1. At 2,000 hosts 43,729 of 45,000 were, and a failover had not ended after 95 s.

## Cause

It is not traced. The stall gives every host a gap at once, so it is likely [K811](K811.md)'s.

## Left to try

Trace it, and then as for K811.
