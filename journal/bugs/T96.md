# T96. Taking arrays down one at a time opens a dispute about a host that left

- **Status:** fixed
- **Rank:** 3
- **Test:** `RollingArrays.HoldUpNoGrantForAHostThatLeft`, `RollingArrays.HoldUpNoGrantAfterReloadsAndFurtherHoldersOfTheId`, `RestoredArray.HoldsUpNoGrantForAHostThatLeft` in `tools/sim/stories/rolling_arrays_test.cc`
- **Found by:** tests of H15's fix

## How it showed

[H15](H15.md)'s fix caused it. Y joins blind. C goes down, Y leaves, its ID is used again, and that host leaves too. C returns, and later A goes down.
With a fence time of 12 s, a new host's first grant took 15.4 s, and one after a reload 14.2 s, also with [T90](T90.md)'s fix. Status from the disks was `unavailable`.
The same came of hosts that died, and with every disk answering if B had been restored or C replaced.

## Cause

C keeps Y's tagged record from before it left, as nobody rewrites a free ID's record. The successor's verdict has raised the notice's `highest` above it, and B alone is no majority of successors.
B and C show the same records if B's is a stray and Y still runs.

## Fix

A host's pulses name its *forerunners*: the epoch and tag of each blind claimant of its ID that had ended when it joined. It takes over those that the last holder's pulse names, and keeps them across a reload.
A stray was written before Y drew its tag, so it cannot name Y. One such pulse, on any disk, therefore ends the dispute, also for status from the disks.

## Cost

A pulse has 128 more bytes in the same sector, which 0.2.0 ignores, and a joiner reads one more sector. The dispute still opens if a later holder of the ID runs 0.2.0, or if a disk has missed more than 16 blind claims of one ID: [H54](H54.md).
So it does if no disk that answers has the later holder's pulse: [H35](H35.md).
