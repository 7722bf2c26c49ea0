# T782. After a maintenance, a fleet that has grown cannot use its spare IDs while an array is down

- **Status:** fixed
- **Rank:** 3
- **Test:** `GrownFleets.KeepTheirIdsThroughAMaintenanceWhileAnArrayIsDown` in `tools/sim/stories/grown_fleets_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A cluster for 2 hosts ran 6. After `maintain --without 2`, two of them never joined. `--forget-lost` closed the gates outright.

## Cause

With a disk missing, a gate counted only if some ID behind it had been claimed, and a maintenance frees every ID. It also kept the gates only along with the wills.

## Fix

The seal and the new header say how many IDs are open. Every disk of that revision has those gates, so hosts use them at once.

## Cost

Four spare bytes of the header.
