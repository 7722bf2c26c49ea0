# J6. An upgrade that is interrupted loses its queue bound

- **Status:** fixed
- **Rank:** 3
- **Test:** `Upgrade.KeepsTheQueueBoundThatAnInterruptedRunChose` in `tools/sim/stories/upgrade_test.cc`
- **Found by:** tests of the upgrade to format 3

## How it showed

An upgrade was killed after it had converted the headers, and run again. The cluster got a bound of 256, and not the one that the first run had chosen.
Disks of format 1 record no depths, so that would have refused every host on Fibre Channel, even the one that ran the upgrade.

## Cause

Only a run that finds an old header makes room for its own host's queues, and the converted headers did not keep the result.

## Fix

They keep it, as they do the timers.

## Cost

None.
