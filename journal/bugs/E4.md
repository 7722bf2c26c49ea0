# E4. With rare renewals, a failover is up to 9 s late if an array was lost just before the death

- **Status:** fixed
- **Rank:** 4
- **Test:** `RareWitnesses.CostOnlyAnExpiryIfAnArrayWasLostJustBeforeTheDeath` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** the seeds

## How it showed

Seed 3552, with `--renew 10 --fence 44`. An array stalled for everybody, and a host died before its next renewal. Its verdict came 8 s late.

## Cause

It is [P23](P23.md) by another way. A peer that has used the lost array within a fence time is a witness too, and its word ended only with its next pulse. It did not renew early, as no peer lacked a disk that it had.

## Fix

A host that has lately lost a disk renews early too.

## Cost

One more pulse from each host, for a death within a fence time of an array's loss.
