# P25. With the shortest timers, a host notices snapshots only by chance

- **Status:** fixed
- **Rank:** 3
- **Test:** `Snapshots.AreNoticedAfterFourRenewalsWithTheShortestTimers` in `tools/sim/stories/young_snapshots_test.cc`
- **Found by:** a check of the promises

## How it showed

`scripts/test-blackbox --seed 93204 --hosts 8` broke `unshared` and `lease-states`. With `--renew 1 --fence 10`, a host booted on copies of two disks, and granted 17 leases when those were over 4 s old.

## Cause

A pulse names the last one in the first slot only if that is recent. With an expiry of up to ten renewals, that meant at most one renewal interval before the last pulse, to the microsecond.
A real daemon always wakes a little late, so no pulse in the first slot named another, and that is the slot which peers sample. The simulator wakes on time.

## Fix

The limit allows half an interval more.

## Cost

None.
