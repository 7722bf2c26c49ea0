# A620. Two gaps in the doubts about hidden holders

These are leads of rank 2, from reading. No test shows them, so they are not in [the ledger](../bugs/README.md). Each takes one silent rollback beside a missing disk.

- A dead host that joined under 0.5.0 is drained for only on the disks that its last pulse names: see [A411](../bugs/A411.md). A reload does not end that, so it holds for each host until it joins again.
- With the cache, a dead holder's lost flag can be missed if its array stalls within 2 s of the verdict.

## Left to try

A story for each, from `tools/sim/stories/hidden_holders.h`.
