# A513. Beside a stalled array, a verdict's slack makes a failover up to 3 s late

- **Status:** open
- **Rank:** 4
- **Test:** `UnluckyDraws.MoveALeaseOnTimeBesideAStalledArray` in `tools/sim/open_bugs/unlucky_draws_test.cc`
- **Found by:** a run of the stories on other seeds
- **Known issue:** If a host dies seconds after an array has stalled, its leases can move up to 3 s later than with every array, even those on the other arrays.

## How it showed

`ImageDisks.AreInTheClaimOfAHolderThatDiesBeforeItCanMarkItHeld` allowed the usual time of a failover, and failed on 11 seeds of 30. The manual allows for the delay.

## Cause

A judge that hears only a bare majority adds [a slack](../../docs/dev/safety.md#verdicts-on-a-bare-majority) to the fence time, as a short rollback could have erased the last pulses. It is 4 s while those still name every disk.

## Fix

None was tried. Safety needs the slack, so only a drain that began earlier could make up for it.
