# O14. Hundreds of daemons on one kernel stall their first grants

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_second_cold_start_meets_its_target` in `tests/slow/test_leftover_cgroups.py`
- **Found by:** [the measurement of what the fixes cost](../cost-of-fixes.md)

## How it showed

In every lab of 800 real hosts but the first on a machine, the first grants took 8 to 16 s. In two storms the victim died before it had its leases.

## Cause

Since [D2](D2.md), a first grant waits for its holder's cgroup, and so for the daemon's survey of old ones. Each daemon tried to remove every cgroup that the last lab had left,
all at once and under the same kernel locks.

## Fix

Daemons take turns at the survey, so the first removes them all. Among 820 leftovers, `scripts/bench cold-start` took 8.92 s before. It took 0.85 and 0.89 s after, among 472 and 818.
The test repeats those commands, and was not itself run without the fix.

## Cost

A process that keeps that lock can delay a new daemon's first grant by 2 s.
