# L33. A host with no ID is reset for a notice that it sends to an array whose writes hang

- **Status:** fixed
- **Rank:** 4
- **Test:** `StuckPosts.AHostWithNoIdWritesNoNoticeToAnArrayWhoseWritesHang` in `tools/sim/stories/stuck_claims_test.cc`
- **Found by:** seed 1118 on LUNs, once L32's fix had changed its course

## How it showed

A host was waiting for its ID, and armed to post a dead host's record that a majority lacked. One array had been answering reads and no writes for 16 s.
The kernel kept the notice that was sent there, so the host could not disarm, and was reset.

## Cause

Such a host spared only a disk that was silent or failing. It had written nothing yet, so this one looked healthy.

## Fix

It sends each disk a probe first, and the notice only after the answer. A probe that sticks keeps nobody from disarming.

An array that hangs within that one round trip still resets it, as it does a claimant: [H16](H16.md).

## Cost

One more write and round trip for each such post.
