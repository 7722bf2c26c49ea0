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

It is also dated by the host's last pulse and record. The host may have acted for two fence times after those, or for 5 s if the presenter's own pulses rule out a long rollback since the offer. Run 245 of the crossed faults needs the second bound.
An ID that has an heir bars no offer: see [A402](A402.md).

## Cost

A presenter that lacks a disk reads the ring of each such host once.
