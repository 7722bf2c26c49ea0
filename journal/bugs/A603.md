# A603. A `Guard` ends another user's share

- **Status:** fixed
- **Rank:** 1
- **Test:** `GuardedShares.OutlastAGuardWhoseOwnWasReleased`, `GuardedShares.OutlastAGuardWhoseOwnWasReleasedByAnotherThread`, `GuardedShares.OutlastAGuardWhoseOwnWasOffered`, `GuardedShares.AreReleasedOnceTheyAreTakenBack` in `src/client/holdings_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

One client had two shares of a lease, each with a Guard. One scope released its share and ended. The other share went too, and another host was granted the lease as a writer while its Guard lived.

## Cause

A Guard knew its grant by name and generation, and one host's shares have the same generation.

## Fix

The client notes each Guard of a share. What a thread releases or offers is the share of its innermost Guard. For a release by any other thread, a Guard ends a share only if that leaves one for each other Guard.

## Cost

A thread that releases an unguarded share inside the scope of a guarded one of the same lease must release once more. The calls are the same as those of this bug, so one reading had to be chosen, and this one can only keep a lease too long.
