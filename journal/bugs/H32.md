# H32. A stray host's drains count for a blind claimant that already has its verdict

- **Status:** fixed
- **Rank:** 2
- **Test:** `JudgedClaimants.AreDrainedByTheirJudge`, `JudgedClaimants.AreDrainedByANewHost`, `JudgedClaimants.AreDrainedOnceTheirIdIsUsedAgain` in `tools/sim/stories/outranked_claimants_test.cc`
- **Found by:** tests of T95's fix

## How it showed

In [H15](H15.md)'s story, Y is reset with a write in B, which serves reads and holds writes. Y gets its verdict, and only then does A return, with the verdict on the stray host.
Y's lease is granted at once, and its write lands later. That happened in 12 of the 36 runs of the tests.
On real processes the lease was granted while B still held Y's write in 2 runs of 2, and with the fix only after B had drained.

## Cause

[T95](T95.md)'s fix kept the duty to drain only for a claim that ended in a dispute, or behind another record. A host that had seen Y's own verdict forgot Y.
The two notices then merged into one that named Y and had the stray's drains, so even a new daemon that read every disk believed it.

## Fix

A notice says whether its `highest` is that of a verdict on a blind claimant. If so, it takes no drains from a notice with a lower one, and a host's own checks count only from when it learned of it.

If the stray's `highest` or record is the higher, the board or the roster no longer speaks of Y. So each host keeps every blind claimant that has ended, with the drains of its own verdict,
until a majority shows a successor. From the moment that Y is outranked it drains the other disks itself, and as the ID's next holder it inherits Y's filter.

## Cost

One spare bit of each notice. The format is still 2: daemons of 0.2.0 ignore the bit and still unite the drains, which led to [H44](H44.md) and [H53](H53.md).
A drain that the board had for the stray is made again.
