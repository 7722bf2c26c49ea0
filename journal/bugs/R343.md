# R343. With an array down, a grant after a second one restarts is a second late half the time

- **Status:** fixed
- **Rank:** 4
- **Test:** `BlindGrants.ComeAFenceTimeAndADrainAfterARestartWhateverTheDraw` in `tools/sim/stories/blind_grants_test.cc`
- **Found by:** a story that failed after an unrelated change

## How it showed

`OneArrayDown.ANewNameIsGrantedAfterASecondRestarts` took 39.4 s, where its limit is 38.6. At `7169a8af` it did so on 29 seeds of 60.

## Cause

Two waits only polled. The probation looked up to 4 s apart for rings that count. Blind trust then came first, so the search for disks that are down for everyone found no trusted majority, and rested for 1.25 s.

## Fix

The first wakes when a connection becomes old enough, and the second when a majority is trusted.

## Cost

None.
