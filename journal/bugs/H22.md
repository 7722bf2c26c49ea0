# H22. One failed write loses a claim of an ID, and an array that hangs then resets the host

- **Status:** fixed
- **Rank:** 4
- **Test:** `StuckClaims.AHostWhoseWriteToASecondDiskFailsIsNotReset` in `tools/sim/stories/stuck_claims_test.cc`
- **Found by:** the work on W18

## How it showed

In the simulator, C hangs for ten minutes as a claim's first write is sent, and B fails writes for a second. The host is reset without having joined.

## Cause

The claim gave up B after one error. With no majority left it could not win, and its stuck write kept it from disarming: see [H16](H16.md).

## Fix

A claim sends a failed write once more, after the disk has drained for the first. The host then wins, renews, and so outlasts the stuck write.

## Cost

A claim that needs a disk which keeps failing gives up after a quarter of the expiry, and not at once.
