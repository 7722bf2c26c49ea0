# K743. After a restore and a maintenance, a certain fence succeeds for a host that was never reset

- **Status:** fixed
- **Rank:** 2
- **Test:** `CertainFences.TakeNoRestoredListingForProof` in `tools/sim/stories/certain_fences_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

The disks were copied while a node had its lease. It later gave that up, and left with its watchdog off. The copies were restored, `tenure maintain` asked nothing, and a fence of that node succeeded.

## Cause

A maintenance keeps the list of lost leases, and asks about a backup only if a listed lease has a definition. A node lease has none, but its listing is a fence's proof.

## Fix

A fence takes a listing for proof only if its generation is above the cluster's floor, which every maintenance raises.

Having `tenure maintain` ask about node leases too would rest on its guess about backups, and on the operator's answer. This rests on neither.

## Cost

A node that died before a maintenance cannot be fenced until it has booted again, like all those that stopped for it. That narrows promise FC, and is [A616](A616.md).
