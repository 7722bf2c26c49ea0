# K705. A vote drops the wait for a hidden holder

- **Status:** fixed
- **Rank:** 2
- **Test:** `HiddenHolders.AreDrainedForAfterTheirArrayIsVotedOut` in `tools/sim/stories/hidden_holders_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

As in [K704](K704.md), up to H's death. The operator then votes A out. The next request is granted at once, and the old write lands after it.

## Cause

Only a claim that had to ripen looked for hosts that had fallen silent in a gap. With A out, no claim has to.

## Fix

The [doubt](../hidden-holders.md) comes with the verdict, which each round of a vote waits for. A ballot counts a disk that is out as unheard.

## Cost

As for [K703](K703.md).
