# T202. A joiner that freezes on young snapshots grants through them once they are old

- **Status:** fixed
- **Rank:** 2
- **Test:** `FrozenJoiner.GrantsNothingThroughSnapshotsThatAgedMeanwhile` in `tools/sim/stories/probation_test.cc`
- **Found by:** tests of [Y3](Y3.md)'s fix

## How it showed

Three of five disks are snapshots under a second old, and the other two are 40 ms away. The host compares them, and freezes for 6 s. It then joins and is granted a lease, and so is a peer.
That was in 7 of 1,300 random runs, and in 5 of 1,200 before ballots passed over far disks.

## Cause

Nothing makes it compare the disks again. Its 5 s wait for the peers' leave to end counts from its connections, and runs out while it is frozen.

## Fix

Before its first ballot on disks with no WWID, a host [compares its peers' pulses once more](../../docs/dev/safety.md#probation). That read begins after its join, and two renewals after its last connection, when any snapshot shows.
So the wait ends with a read, which a freeze cannot use up. The test fails without the switch `newcomers-compare-the-disks-again`.

## Cost

None beyond [Q1](Q1.md)'s.
