# K252. Restored disks that return one after another are trusted with no check-ins

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoreSigns.IncludeDisksThatReturnOneByOne`, `RestoreSigns.IncludeADiskThatHasYetToReturn` in `tools/sim/stories/restore_signs_test.cc`
- **Found by:** a tester of trust and restores, who wrote none of the code

## How it showed

The arrays took 200 ms after their restore. Each of 8 rivals trusted the first disk that it reached, and their vouchers added up to a majority. Two holders ran for 10 to 20 s.

## Cause

Check-ins were a step of an audit that passed a majority at once. A disk that connected during the audit's read was left for the next.

## Fix

The sign no longer depends on an audit. It is there as soon as the first disk returns, since those that are still away count towards the majority. It is part of [the one wait](../one-probation.md).

## Cost

If one array is down and another is away for over 5 s, the blind wait is now a probation too. It takes no longer.
