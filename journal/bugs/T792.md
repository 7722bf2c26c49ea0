# T792. Disks that were only replaced pass for a backup

- **Status:** fixed
- **Rank:** 3
- **Test:** `RestoredWills.AreNotSuspectedOfDisksThatWereOnlyReplaced` in `tools/sim/stories/restored_wills_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A host left, and the three arrays were replaced one by one. A maintenance on that host advised `--forget-lost`.

## Cause

It looked for that host's own last pulse, which a repaired disk never gets.

## Fix

It goes by the generation clock, which any host's pulse carries on: see [T647](T647.md).

## Cost

None.
