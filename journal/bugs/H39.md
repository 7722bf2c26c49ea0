# H39. A host that asks for one ID does not get it back while two of five disks are lost

- **Status:** open
- **Rank:** 3
- **Test:** `BadSlots.KeepNoHostFromItsIdWhileTwoOfFiveDisksAreLost` in `tools/sim/open_bugs/bad_slots_test.cc`
- **Found by:** the seeds
- **Known issue:** While only a bare majority of the disks answers, a dead host gets no verdict if one of them has a bad sector among its pulses. Its leases do not move, and no host can join with its ID. Bring a disk back.

## How it showed

Seed 13022127, until [H41](H41.md)'s fix changed its course. After bad sectors and a replacement, a host failed twice to claim ID 1. One disk then hung for good and another crashed, and the host had not joined 400 s later. Its peers ran on.

## Cause

The last slot of that ID's ring was corrupt on one of the three disks that were left. A verdict needs the whole ring on a majority, as a bad slot may hide a later pulse.

## Fix

None has been tried. [L31](L31.md) is of the same kind.

## Cost

None.
