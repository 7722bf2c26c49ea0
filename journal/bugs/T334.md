# T334. A disk that catches up gets a holder's page, but no flag

- **Status:** fixed
- **Rank:** 2
- **Test:** `Cells.OfADiskThatMissedAGrantShowItBeforeAnotherLosesItInSilence` in `tools/sim/stories/announcements_test.cc`
- **Found by:** tests of the core

## How it showed

A holder was granted on A and B while its path to C was down. Ten minutes later A was rolled back with no connection broken, and a rival on A and C was granted too. By the table it was refused.

## Cause

C got the record and the page. Its note stayed fresh without the name.

## Fix

A host remembers the rows that each disk missed, and announces them there within seconds of its having a voucher again.
A disk that the search passes over is [T421](T421.md).
