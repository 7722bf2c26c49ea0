# K117. A host that waited for its ID leaps to its wall clock beside one that joined meanwhile

- **Status:** open
- **Rank:** 3
- **Test:** `LateLeaps.AreNotMadeBesideAHostThatJoinedDuringTheWait` in `tools/sim/open_bugs/late_leaps_test.cc`
- **Found by:** a reader of the journal, who wrote none of the code
- **Known issue:** After a power loss, a host whose date is far ahead can make a host that joined before it look silent for up to 10 s. Keep the hosts' dates right.

## How it showed

[J5](J5.md) admitted it. In the simulator, a host with a wrong date moved a running cluster's generation clock on by 51 days. The same reader found a remainder in [T205](T205.md), which is [T501](T501.md).

## Cause

Before it leaps, a joiner reads the pulses of only those hosts that it saw before its wait. A probation that outlasts every host leaps too.

## Fix

None yet. The joiner was made to read the table first, and the story still failed. The other host does not vote yet, so the probation probably leapt, which it must do to keep generations rising after a restore.
What is left to try is an estimate of silence that a leap does not move.

## Cost

None.
