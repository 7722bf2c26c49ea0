# K116. With a disk lost, two bad slots in a dead host's ring give it no verdict

- **Status:** open
- **Rank:** 4
- **Test:** `TwoBadSlots.LetLeasesMoveWhileADiskIsLost` in `tools/sim/open_bugs/late_verdicts_test.cc`; `VotedOut.TwoBadSlotsDelayNoFailover` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** a reader of the journal, who wrote none of the code
- **Known issue:** While one array is down, a dead host's leases do not move if two of its six pulse sectors are bad on another. Bring that array back, or run `tenure maintain`. To prevent it, vote a lost array out early, with `tenure disk remove`.

## How it showed

[H39](H39.md) admitted it. In the simulator, the lease had not moved after 10 minutes. The same reader found [R301](R301.md), [R302](R302.md) and [R303](R303.md).

## Cause

A host can renew in two slots alone, so that ring cannot show that it is silent.

## Fix

None yet. H39's attempts to count such a ring gave a running host's lease to a rival. Hosts would have to keep three slots recent, which leaves fewer to ride out write errors.

## Once the disk is voted out

After [the vote](../following-steps.md), one whole ring of two proves a silence, and the failover takes 38 s. If the host dies before the vote, it gets no verdict, and so holds up the vote as well. Then only the array or a maintenance ends it.

## Cost

None.
