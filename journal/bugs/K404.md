# K404. `fence` says that a host keeps its leases, though it has reset it

- **Status:** fixed
- **Rank:** 3
- **Test:** `OrderOutcomes.AreNotGuessedByAHostThatIsCutOff`, `OrderOutcomes.AreTrueHoweverLateTheHostsAnswerLands` in `tools/sim/stories/order_outcomes_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

The ordering host was cut off for 15 s, just after it posted the order. The command exited with 75.

## Cause

It judged by the last pulse that it had read, which was from before the order.

## Fix

A host obeys only if a majority has its answer in time. The command says that it did not only after a later majority read. If none succeeds, the outcome is unknown. See [the decision](../orders-to-reset.md).

## Cost

On a host that is cut off, the command can take a fence time longer.
