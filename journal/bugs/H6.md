# H6. Blind trust skips a drain unless another host posts in time

- **Status:** fixed
- **Rank:** 1
- **Test:** `BlindTrust.WaitsUntilAHostThatReachesEveryDiskHasAudited`, `MuteWitness.CostsNoDrain`, `PartlyBlindFleet.PassesItsBlindnessOnWithItsVouchers` in `tools/sim/stories/blind_witnesses_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A grant was on A and B, B was restored, and the holder was reset with an image write held in A. A rival that reached B and C was granted
the lease after 46 s, with no drain check of A. The one host that reached A had put its audit off, or could not write notices.
The tests are the review's two stories.

## Cause

A blind host drained only for the records that the board told of, so it took silence for proof. And a host that reached every disk compared
nothing until its own audit, which it may put off for 100 s.

## Fix

A host compares for others while any of its disks is unaudited. And a blind host no longer depends on that for a drain: it grants a lease only
once each image disk has passed a check since it went blind. A flag in the pulse says whether a voucher stems from a comparison of every disk,
and any other voucher leaves its hearer blind. The checks begin at once. A request that does not wait is given 3 s for that check, if its disks take writes.

What else a late post can hide is [N1](N1.md).

## Cost

While an array is down, a host that no peer can vouch for in full grants no lease that names that array, or that names no disks. That is
every host after a power loss, or after all daemons have restarted together. It ends when the array returns or is declared gone. [K17](K17.md) ends it for an array that is down for everyone.

A pulse has one more flag, which 0.2.0 ignores. The vouchers of 0.2.0 lack it, so they leave an upgraded host blind.
