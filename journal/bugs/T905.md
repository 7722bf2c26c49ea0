# T905. The alert `TenureLeaseKept` fires for as long as a shared device is mounted

- **Status:** fixed
- **Rank:** 3
- **Test:** `KeptLeases.AreTimedOnlyOnceTheirMountsHaveGone` in `tools/sim/stories/kept_leases_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

`tenure-mounts` adopted a mount on a healthy host, and `tenure_lease_kept_seconds` was that mount's age. It would hide a lease that is stuck.

## Cause

A mount's lease is `ending` by design, and the metric counted each such lease.

## Fix

Its time counts only from the unmount.

## Cost

A mount that a command has left by mistake raises no alert. Status still names it.
