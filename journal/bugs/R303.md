# R303. With `--fence` and a long `--drain`, a stall soon after two errors resets a host early

- **Status:** fixed
- **Rank:** 4
- **Test:** `FixedFences.LeaveAHostItsMarginAfterTwoErrors` in `tools/sim/stories/fixed_fences_test.cc`
- **Found by:** a reader of the journal, who wrote none of the code

## How it showed

[P21](P21.md) admitted it. In the simulator all three hosts were reset by a stall of 29 s.

## Cause

A host that has lost two slots pauses between pulses, and a fence time that `--fence` had set did not grow by that pause.

## Fix

It grows as any other does. Refusing the two options together would have stopped clusters that have them.

## Cost

Such a cluster pays what P21 costs the others. Its waits for unseen hosts are longer by a third of what it rides out, and so is the failover of a host that dies within a drain of write errors.
