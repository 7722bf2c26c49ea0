# W18. A host whose claim of an ID fails while a write is stuck is reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `StuckClaims.AHostThatHasNotJoinedIsNotReset`, `StuckClaims.AClaimThatFailsHasSentNothingToADiskThatWasSilent` in `tools/sim/stories/stuck_claims_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

In the simulator, one array stalls for ten minutes as a host begins to claim an ID, and a second for 20 s. The host is reset without having joined.

## Cause

It gave the claim up after half of the expiry, and may not disarm while the kernel has its write. A claim that had won also waited for the silent disk, for as long again as it had taken.
And a claim wrote to a disk that had stopped answering before it began.

## Fix

A claim lasts three quarters of the expiry, which is 28.5 s by default, as it did on slow disks. A winner does not wait for a silent disk. A claimant writes only to disks that have answered since it armed, and
a host with no ID posts nothing to a silent one.

A claim that is lost while an array hangs in the middle of it is [H16](H16.md).

## Cost

A claim that cannot end is given up 9.5 s later.
