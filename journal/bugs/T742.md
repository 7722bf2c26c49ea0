# T742. After a handover, the giver is named as leader again once its taker has a verdict

- **Status:** fixed
- **Rank:** 3
- **Test:** `DeadTakers.LeaveNoGiverShownAsTheHolder` in `tools/sim/stories/dead_takers_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A leader offered its election and lost power. Its taker led, and was fenced. A third host then named the first leader, with the older term.

## Cause

Only the taker's entry says that an offer is used up. Ballots read that of a dead host, but a status and a watch did not.

## Fix

While an offer shows, both read the areas of the dead hosts that may have taken one.

## Cost

One more read for each of those.
