# R200. A sweep of the wills is tried again up to two minutes after it could succeed

- **Status:** fixed
- **Rank:** 4
- **Test:** `LostLeases.AGrantWaitsForTheSweepSoThatItsHostMayDie` in `tools/sim/stories/lost_leases_test.cc`
- **Found by:** a story that failed when its timing shifted

## How it showed

The story failed on 4 of 12 other seeds: a minute after the errors had ended, a host that lacks a disk was still granted nothing.

## Cause

The sweep's rests grew to 2 minutes. Since [I50](I50.md) grants can wait for it: see [T425](T425.md).

## Fix

They grow to 20 s.

## Cost

While a sweep keeps failing, it is tried six times as often.
