# R204. With an array down, a restart of every survivor's daemon at once starts a failover's wait again

- **Status:** open
- **Rank:** 4
- **Test:** `LoneSurvivor.LosesNoTimeByARestartWhileAnArrayIsDown` in `tools/sim/open_bugs/lone_restarts_test.cc`; `VotedOut.ALoneSurvivorsRestartCostsNoMoreThanWithEveryArray` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code
- **Known issue:** While one array is down, a restart of the only surviving daemon, or a crash of all at once, can double a failover. Put off reloads until the dead host's leases have moved. To prevent it, vote a lost array out early, with `tenure disk remove`.

## How it showed

In a cluster of two hosts, a reload 32 s after the death made the failover take 71 s.

## Cause

No connection outlived the restart, so a disk may have been restored meanwhile, and the third cannot be asked. It is the wait of [P5](P5.md).

## Fix

None. [K505](K505.md)'s needs a peer.

## Once the disk is voted out

After [the vote](../following-steps.md), the missing array adds nothing. But the failover still takes 68 s, as it does with every array: a restart breaks every connection, so it counts as a sign of a restore. Before that rule it took 38 s.

## Cost

None.
