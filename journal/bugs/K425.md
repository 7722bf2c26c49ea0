# K425. Root wins a share that was never offered

- **Status:** fixed
- **Rank:** 3
- **Test:** `OwnShares.ArePresentedOnlyOnceTheyAreOffered` in `tools/sim/stories/own_shares_test.cc`
- **Found by:** a tester of ballots, who wrote none of the code

## How it showed

On a reader's own host, root presented its generation, and was granted ahead of a waiting writer.

## Cause

A presenter of its own host's share was passed with no look at its offers.

## Fix

It is treated as on any other host: it waits until the share is on offer.

## Cost

None.
