# K18. A dead host that had lost one path fails over late if another array dies

- **Status:** fixed
- **Rank:** 4
- **Test:** `SecondPaths.CostOnlyAnExpiryThoughAWitnessDies` in `tools/sim/stories/second_paths_test.cc`
- **Found by:** the history does not say

## How it showed

The failover took 50 to 55 s on real processes, and 78 s when a second host died 32 s after the first.

## Cause

The judges hear only one of the disks that the host used, so they wait for the word of witnesses, as [H21](H21.md) requires. A witness that has died holds that up until its own verdict is near.

## Fix

A witness's word was one bit for each host, which only its next pulse could take back. It is now a byte that says when the word ends, which is a fence time after the last pulse that it saw, once it has found that pulse overdue on all its disks.
Without that condition, a witness on very slow disks let a verdict through on a running host.
So a dead witness holds up no verdict. The extra pulses that took a word back, and the reads that looked for them, are gone.

## Cost

A witness that dies before it has noticed still holds the verdict up until its own expiry. With up to 16 hosts that costs at most 3 s. In a large fleet it takes up to 22 s to notice, and can cost nearly as much.

IDs that are 256 apart share a byte, which has the earlier end. In a fleet of over 16, a witness speaks only of the hosts that it watches.
