# K418. `tenure-ha` starts a guest on a host that has filled up meanwhile

- **Status:** fixed
- **Rank:** 3
- **Test:** `Fleet.AHostThatFillsUpAfterItsClaimsStartsNoMoreThanFit` in `src/ha/fleet_test.cc`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

An operator started a guest while a rescued one waited for its turn. The host then ran 12 GiB of guests in 8.

## Cause

Room was checked only at the claim.

## Fix

It is checked again just before each start, and the rescue is given back if there is none.

## Cost

One more local request for each start. A rescue that is given back counts as a try.
