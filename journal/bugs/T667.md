# T667. A death that release 0.4 judged holds up its leases after every reload

- **Status:** fixed
- **Rank:** 3
- **Test:** `OldVerdicts.ThatNameAnotherHostCostOneWait` in `tools/sim/stories/undone_restores_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A host had once joined blind. Its next boot died, and release 0.4 gave the verdict. After the upgrade, each new daemon refused its leases for a fence time, and status was `unavailable`.

## Cause

That release carries the last name over to the next verdict. Since [I1](I1.md)'s fix such a verdict counts for no other host. Each daemon proved the host dead again, and told nobody.

## Fix

The first to prove it posts a verdict that names it.

## Cost

One fence time for those leases, once after the upgrade. Nothing tells that verdict from one that an undone restore has brought back.
