# K506. A healthy host cannot be fenced on arrays that take 2 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `OrderOutcomes.AHostOnSlowArraysObeys` in `tools/sim/stories/order_outcomes_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

Seven orders of seven exited with 75.

## Cause

The host gave its record 2 s to be written, and the order lasted 10 s, however slow the disks.

## Fix

An order lasts eight round trips longer, and the host has until 4 s after that to answer.

## Cost

On such arrays the host is reset before it can state its short span, so its leases move at its usual fence time: see [R803](R803.md).
