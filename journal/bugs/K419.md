# K419. A rescue is released when its own host claims it

- **Status:** fixed
- **Rank:** 3
- **Test:** `Starts.ARescuePassesToItsTakerWhateverDisksThatNames`, `Starts.ATakerWaitsUnderTheRescueUntilItsFurtherDisksHaveDrained` in `tools/sim/stories/starts_test.cc`
- **Found by:** a tester who checked a record of clients' requests, and wrote none of the code

## How it showed

A start named more image disks than its rescue had, or the lease had no definition. A rival ran first, and the start ran afterwards under another generation.

## Cause

The daemon released a rescue that did not suit its taker, and had the taker run a ballot.

## Fix

It never releases one. It looks for earlier writers on the further disks, and drains those under the grant. If they do not drain in time, the taker is refused and the rescue stays.

## Cost

In a will that has [no room for trials](Z20.md), a lease with no definition is settled as it is taken.
