# A506. On disks that take up to 12 s for a write, a host may fail to leave

- **Status:** open
- **Rank:** 4
- **Test:** `SlowestLeaves.EndWithinAFenceTime` in `tools/sim/open_bugs/slowest_leaves_test.cc`
- **Found by:** a run of the stories on other seeds
- **Known issue:** If every disk takes about a third of the expiry for a write, `tenure leave` can take many tries. The host renews meanwhile. Wait, or mend the arrays.

## How it showed

`Leaving.EndsOnDisksThatAlwaysHaveAWriteUnderWay` failed on 2 seeds of 30. Every block device took 6 to 12 s for each write, and the host was still a member 40 s after it was told to stop.

## Cause

To leave, a host stops renewing until its writes have ended. Each try may take half of the time to its expiry, so that it can still renew if that fails. Here that was 11 s at first, and less afterwards.

## Fix

None yet. A longer try would risk a reset. A try could begin just after a renewal has been acknowledged, when the most time is left, and that is left to try.
