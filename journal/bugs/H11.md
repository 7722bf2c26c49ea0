# H11. A roll call that can no longer succeed holds up a host's ballots

- **Status:** fixed
- **Rank:** 4
- **Test:** `ShortOfADisk.ARollCallOfBrokenConnectionsIsNotWaitedFor` in `tools/sim/stories/short_of_a_disk_test.cc`
- **Found by:** the seeds

## How it showed

In seed 9461, a host wrote a claim 12 s after its arrays had recovered, and read no table for it. That held up a handover. The story failed before the fix too.

## Cause

By reading the trace: a round from before the faults was still waiting for a roll call of connections that had broken since. The fix of [M4](M4.md) made
that wait grow with the disks' latency, which had been seconds.

## Fix

A roll call fails as soon as too few of its connections are left.

## Cost

None.
