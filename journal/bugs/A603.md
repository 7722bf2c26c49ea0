# A603. A `Guard` ends another user's share

- **Status:** fixed
- **Rank:** 1
- **Test:** `GuardedShares.OutlastAGuardWhoseOwnWasReleased`, `GuardedShares.OutlastAGuardWhoseOwnWasReleasedByAnotherThread`, `GuardedShares.OutlastAGuardWhoseOwnWasOffered`, `GuardedShares.OutlastAnOlderGuardWhoseOwnWasReleased`, `GuardedShares.EndThoughAnotherCameAndWentInTheirScope` in `src/client/holdings_test.cc`; `test_a_block_whose_share_went_by_name_ends_no_other` in `tests/test_python_shares.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

One client had two shares of a lease, each with a Guard. One scope released its share and ended. The other share went too, and another host was granted the lease as a writer while its Guard lived.

## Cause

A Guard knew its grant by name and generation, and one host's shares have the same generation.

## Fix

The client notes who uses each share. A thread gives up the newest that it took. If a Guard has that one, the next of that lease's Guards to end does nothing, whichever it is. Python's `with` blocks had the same bug, and go by the same rule.

The first fix took a release for that of the thread's innermost Guard. A second tester released the older of two, and lost the other. It also kept a share for good after a function had taken and released one inside a Guard's scope.
