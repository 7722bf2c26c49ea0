# R421. A rescue that is given back late can write over another lease's receipt

- **Status:** fixed
- **Rank:** 3
- **Test:** `FullWill.ThatLendsTheSlotOfAnOpenRescueLosesNoReceipt` in `tools/sim/stories/full_wills_test.cc`
- **Found by:** a tester of the core, who wrote none of the code, by reading

## How it showed

In its story. A lease with no definition was being rescued. The dead host's heir filled its will and died, and its leases were granted and released. When the rescue ended, one of them was lost again.

## Cause

A full will takes back the slot of a plain lease's trial, and may use it for a receipt. The rescuer still went by the index that it had read at first.

## Fix

Such a rescue reads the index again before it is given back, if it is a quarter of a fence time old. A slot cannot get another's receipt so soon, as that takes a death and a verdict.

A first version searched all the estates for the item. Seed 973 failed, since a daemon that has just restarted knows of none.

## Cost

Up to two reads, for an old rescue of a lease with no definition.
