# R362. With sectors of 4 KiB, a narrow array that serves hosts by turns can reset one

- **Status:** open
- **Rank:** 4
- **Test:** `WideSectors.LetNoOverloadOfAFairArrayResetAHost` in `tools/sim/open_bugs/wide_sectors_test.cc`
- **Found by:** the fix of [R361](R361.md)
- **Known issue:** With sectors of 4 KiB, overloaded arrays that have only 16 KiB/s for each host grant little, and can reset a few hosts if they serve them by turns. Reserve 128 KiB/s.

## How it showed

With R361's fix, such arrays still reset 1 to 3 simulated hosts of 100. Of 12 hosts, they reset some on 8 seeds of 40.

## Cause

In the one run that was traced, the array had just become narrow. A host that had seen no delay over 0.3 s read 135 pulses, which is 34 s of its share, and its own pulse waited behind them.
Most resets of 12 hosts came minutes into the overload, and were not traced.

## Fix

R361's fix was the attempt. Small requests at all times were not tried, as a read of the table of 800 hosts would take over 400.

## Cost

None.
