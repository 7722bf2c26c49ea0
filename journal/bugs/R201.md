# R201. With a slow array, a failover is late

- **Status:** open
- **Rank:** 4
- **Test:** `SlowSecondPaths.DelayNoImageOnAnotherArray`, `OneVerySlowDisk.HardlyDelaysAFailover` in `tools/sim/open_bugs/slow_second_paths_test.cc`; `LateFailovers.AreLateByNoMoreThanTheSlowDisksLatency` in `tools/sim/stories/late_failovers_test.cc`
- **Found by:** the fix of [Z10](Z10.md)
- **Known issue:** If a host dies while an array takes seconds to answer, its leases move about that many seconds late.

## How it showed

The array takes 3 s for a request, and the failover 40.5 s, where the manual allows 39. At 9 s and 14 s it takes 46 s and 51 s, where 44 are allowed.

## Cause

A witness must read that array after the dead host's expiry before its word can end. The verdict is due 2 s after the expiry.

## Fix

None: an earlier read could miss a renewal. This is what closing Z10 costs.

## Cost

None.
