# H39. A host that asks for one ID does not get it back while two of five disks are lost

- **Status:** fixed
- **Rank:** 3
- **Test:** `BadSlots.KeepNoHostFromItsIdWhileTwoOfFiveDisksAreLost`, `BadSlots.LetLeasesMoveWithinAMinuteWhileADiskIsLost` in `tools/sim/stories/bad_slots_test.cc`
- **Found by:** the seeds

## How it showed

Seed 13022127, until [H41](H41.md)'s fix changed its course. After bad sectors and a replacement, a host failed twice to claim ID 1. One disk then hung for good and another crashed, and the host had not joined 400 s later. Its peers ran on.

## Cause

The last slot of that ID's ring was corrupt on one of the three disks that were left. A verdict needs the whole ring on a majority, as a bad slot may hide a later pulse.

## Attempts

A ring with one corrupt slot was made to count once the judge had read the same bytes there for a fence time, as each pulse would have changed them. That closed this and [L31](L31.md), and was undone.
A test then had a live host's lease granted to a rival, on real processes, in two ways. The two hosts shared only that disk.

- The slot dropped its writes, and the holder ran 0.2.0, which keeps renewing in that one slot: 10 of 10 runs.
- Only the judge's path gave the bad bytes: 6 of 6 runs. Nothing that the judge can read tells that from this bug.

Counting a slot that cannot be read gave a live host a verdict in the simulator too. The stories in `tools/sim/stories/hidden_pulses_test.cc` now have a live host behind each kind of bad slot.

Two more were weighed and not built. A judge's write that mends the slot could land late, on a live host's only pulse. A host could count a renewal only once two slots have it,
but each write error would then use up its ring twice as fast, and reset hosts that now ride it out.

## Fix

A pulse counts on a disk only once a second slot there has one that is at most 12.3 s older. So a judge can go by five slots, if it waits that much longer: see [the decision](../pulses.md), and `model/cover.pml`.
It rests on what the host wrote, and not on what a bad slot shows, so the two ways above no longer hide a host.

## Cost

Such a failover takes 51 s. Two bad slots in one ring of a bare majority still give no verdict.
