# T793. The replacement of a working array resets a host that lacks another

- **Status:** fixed
- **Rank:** 4
- **Test:** `NeededDisks.AreNotReplacedUnderAHostThatLacksAnother` in `tools/sim/stories/needed_disks_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A host lacked disk 1. Another was given a new LUN for disk 2, and repaired it. The first was reset.

## Cause

A repair retired the old disk with no look at who needed it.

## Fix

Unless the old device itself is being repaired, it reads every host's pulse, and is refused if one that needs the old disk goes on renewing. A host that has stopped renewing has lost that disk already, and needs the repair.

## Cost

A read of the live hosts' pulses. If one seems to need the disk, the repair waits for two of its renewals, which its drain mostly covers.
