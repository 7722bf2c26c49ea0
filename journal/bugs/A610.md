# A610. A restart just after a handover loses the holder's process ID

- **Status:** fixed
- **Rank:** 3
- **Test:** `Restart.JustAfterAHandoverKeepsTheHoldersProcess` in `tools/sim/stories/restarts_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

The taker's daemon was reloaded a second after a handover. Other hosts never showed that lease's `pid`.

## Cause

An entry stores the offer that it took in the place of its process, and the notebook keeps entries as they are stored.

## Fix

The new daemon puts it back from its note of the holding.
