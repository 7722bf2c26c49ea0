# A413. Beside a dead array, an ID that was reused under 0.5.0 stops each lease that names no disk

- **Status:** open
- **Rank:** 4
- **Test:** `HiddenTakers.OfAnOlderReleaseHoldUpNoLeaseOnceTheirIdHasAnHeir` in `tools/sim/open_bugs/hidden_takers_test.cc`
- **Found by:** the work on [A411](A411.md)
- **Known issue:** If a host of 0.5.0 gave a verdict while an array was down, and that host ID is in use again, upgraded hosts grant no lease that names no image disk until the array is back. Bring it back or run `tenure disk gone` before you upgrade, or map your leases to disks.

## How it showed

In the simulator, as in A411. But the dead host's ID has a new holder, which has written over its last pulse.

## Cause

Nothing then tells a verdict of 0.5.0's from that of a judge which was unsure. To go by the heir's disks was [K704](K704.md).

## Attempts

None. An unsure judge could mark its verdict with a round, which 0.5.0 keeps. That would change how racing verdicts merge.
