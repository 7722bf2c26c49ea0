# F200. One silent rollback hides a grant from a host that is joining

- **Status:** fixed
- **Rank:** 2
- **Test:** `RipeClaims.OutliveARollbackWhileTheRivalIsJoining` in `tools/sim/stories/ripening_test.cc`
- **Found by:** writing the proof

## How it showed

In the simulator, R reaches A and C, trusts A, and is frozen for 5 s as it begins to claim an ID. H, on A and B, is granted a lease after its claim has ripened, and is then cut off.
A goes back to before that claim. R joins, and is granted the lease 33 s before H's writes must have ended.

## Cause

[Ripening](R524.md) relies on the rival's own pulses to show a long rollback. A joiner has none between the time when it comes to trust a disk and its first pulse, and that time did not count as a gap.

## Fix

It does: see [F900](F900.md).

## Cost

As for F900.
