# T53. Dead hosts get no verdict when nobody watches their block

- **Status:** fixed
- **Rank:** 3
- **Test:** `LoneSurvivor.FindsEveryOtherHostDead`, `LoneSurvivor.FindsThemDeadWhenTheyAreNumberedFromOne`, `SparseIds.ADeathIsNoticedThoughEveryIdIsAMultipleOf16` in `tools/sim/stories/sparse_ids_test.cc`
- **Found by:** tests of the core

## How it showed

All but one of 66 hosts lost power. For good, the survivor showed them as live, named dead leaders, and refused their leases to requests that did not wait.
So did one host of 190 that booted after a power loss. With IDs that were all multiples of 16, one death was enough.

## Cause

A host watched only the block that its ID gave, modulo the number of blocks. That number counted the dead, so a block with no watcher left kept it up, and was never judged.

## Fix

A host watches every ID if its block has fewer than 16 hosts with no verdict, or if some block has fewer than 8 watchers. That rule starts an expiry after it has joined.

## Cost

After most of a large fleet has died, the hosts outside the survivors' blocks get their verdicts a fence time after the rest, unless a request waits for them.
If hosts are numbered from 1 in a much larger table, those whose block is empty read every pulse, at most every 8 s in a fleet of 128 or more.
