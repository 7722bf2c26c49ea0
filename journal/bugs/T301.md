# T301. The guests of a host on a spare ID are never listed as lost

- **Status:** fixed
- **Rank:** 3
- **Test:** `Growth.AWillThatADiskDidNotFillIsListedWhileAnotherIsDown` in `tools/sim/stories/growth_test.cc`
- **Found by:** a check of the promises on real processes

## How it showed

The first holder of a spare ID joined while the arrays took 200 ms. When it or a later holder died, `tenure lost` left its leases out. With only one disk unfilled, the list never came while another was down.

## Cause

A receipt's sector counted only if it had filler or a checksum. But a spare ID is filled only on the disks that are quick as its first holder joins, and was not filled where the LUN had old data.

## Fix

In a spare ID's will a blank counts too, and any copy does once every disk has answered. Old data is filled over.

## Cost

There, a receipt that is zeroed on one disk, or damaged on all that had it, can be missed ([T422](T422.md)). A disk that was not filled and has old data still holds the list up while another is down ([T423](T423.md)).
