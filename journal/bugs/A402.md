# A402. An offer that a hidden host took can be taken again once its ID has an heir

- **Status:** fixed
- **Rank:** 2
- **Test:** `HiddenHolders.KeepAnOfferTakenThoughAHostWantsTheirId` in `tools/sim/stories/hidden_holders_test.cc`
- **Found by:** the work on [K706](K706.md), and then six seeds

## How it showed

In the simulator, as in K706. But H boots again with its old ID while A is stalled. Once A is back and has drained, R takes its offer back.

## Cause

Only H's entry on A says that the offer was taken. The heir could not read that, and wrote over it.

## Fix

A host that lacks a disk does not take an ID whose last holder is in doubt while any offer is open. That rule was there already for hidden records.

A first version refused such offers even with every disk. No fault ends that refusal, and 3 of 3,250 seeds then left a source that could never resume.

## Cost

Such a joiner reads the table once more. If an offer is open, it takes another ID, or waits for its own.
