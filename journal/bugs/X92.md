# X92. Two seeds reset a host on slow disks needlessly

- **Status:** fixed
- **Rank:** 4
- **Test:** `LastSlots.AreKeptUntilTheHostNeedsThatDisk` in `tools/sim/stories/last_slots_test.cc`; `LinkTest.GivesTheRoomOfARoundOfProbesToNoOtherWrite` in `src/protocol/io/link_test.cc`
- **Found by:** the seeds

## How it showed

Seeds 4316 and 6412 of `462efb08`. Both are in CI's sample, which passed at `9e70fbb0`.

## Cause

In 4316 a round of probes was given the room in a slow disk's window, but other coroutines ran before it was sent. A write of pages took the same room. The next pulse waited behind 33 probes and 16 pages, for longer than an expiry of 5.5 s allows.

In 6412 a daemon kept crashing while pulses were on their way to two slow disks, until neither had a slot left. It spent the last ones while the other three disks were a majority. Then one of those went away.

## Fix

A round holds its room until it goes. And a ring's last two slots get a pulse only if the other disks are no majority, or have used a quarter of the time that is left.

## Cost

A renewal can come that much later, if one disk is short of slots and another falls silent. A host that needs the slow disk throughout can still spend its ring: see [H60](H60.md).
