# A412. Beside a dead array, an old doubt bars each offer once its presenter's daemon restarts

- **Status:** fixed
- **Rank:** 4
- **Test:** `HiddenHolders.BarNoLaterOfferThoughItsPresenterHasRestarted` in `tools/sim/stories/hidden_holders_test.cc`
- **Found by:** a tester of the fixes to K701 to K706, on real daemons

## How it showed

A host dies in doubt. Long afterwards, with C down, a lease is offered and the presenter's daemon restarts. It is refused for good. It came with the fix of [K706](K706.md).

## Cause

A verdict was dated by when this daemon had first read it.

## Fix

It is also dated by the disks: by when the ID's heir joined, or else two fence times after the host's last pulse and record.

## Cost

A presenter that lacks a disk reads the ring of each such host once.
