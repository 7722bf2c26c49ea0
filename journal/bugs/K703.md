# K703. A host that boots long after a hidden holder's death does not drain for it

- **Status:** fixed
- **Rank:** 2
- **Test:** `HiddenHolders.AreDrainedForByAHostThatBootsLongAfterwards`, `HiddenHolders.AreDrainedForAfterALaterGapOrARestart` in `tools/sim/stories/hidden_holders_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

H reaches A and B, and V reaches A and C. V is frozen for 4 s, in which H is granted a lease. B stalls with H's write in its queue, H dies, and A goes back those 4 s. R boots a minute later, and is granted the lease. The old write lands after that.

## Cause

Each host kept its own list of the hosts that had died in its gaps. A start's gap reached back only twice the time to settle, which took "has had time to drain" for "has drained". A later gap, or a restart, lost the list too.

## Fix

The doubt is now [one fact on the board](../hidden-holders.md), which the judge gives with its verdict. It has no age.

## Cost

After a death that no judge was watching, leases that name no disk wait for a dead array even if the host had lost that one before.
