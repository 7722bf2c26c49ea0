# X91. A silent rollback can go unseen for two renewals, and not one

- **Status:** fixed
- **Rank:** 2
- **Test:** `Pulses.ShowALostGrantWithinASecondInAnyPhase` in `tools/sim/stories/pulses_test.cc`
- **Found by:** a story that failed when its timing shifted

## How it showed

`Pulses.ShowWithinASecondThatTheOnlySharedDiskHasLostAGrant` passed only by its seed. It failed on 12 of 201 others at `9e70fbb0`. The rollback breaks the Minority assumption, and [some window](G6b.md) must remain.

## Cause

A host reads back the slot that it is about to write, which has its pulse before last. It read a changed record back only once. So in the second renewal after a claim, it read nothing as new as that claim.

## Fix

It reads the record's sector back in that renewal too. Doing so in place of the pulse caused [T601](T601.md).

| Not chosen | Why |
| --- | --- |
| Read the last pulse in place of the one before | The next pulse would cover up a loss that came just after the read. |
| Read back after each pulse, and not before | On a LUN the read also opens the write gate, which would need a request of its own. |

## Cost

One more read from each disk after a change of the record.
