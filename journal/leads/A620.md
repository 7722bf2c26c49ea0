# A620. Gaps in the doubts about hidden holders

These are leads of rank 2, from reading. No test shows them, so they are not in [the ledger](../bugs/README.md). Each takes one silent rollback beside a missing disk.

- A dead host that joined under 0.5.0 is drained for only on the disks that its last pulse names: see [A411](../bugs/A411.md). A reload does not end that, so it holds for each host until it joins again.
- With the cache, a dead holder's lost flag can be missed if its array stalls within 2 s of the verdict.
- A taker that names no disks goes by an earlier holder's entry ([A414](../bugs/A414.md)), though the image may have moved since.
- An heir that runs 0.5.0 still covers up a taken offer, as in [A402](../bugs/A402.md).
- A first host that a joiner sees in its first looks is dated then, and not at the join, which may reopen part of [K702](../bugs/K702.md).

One more is of rank 3: beside a dead array, a host with a fixed `host_id` that is in doubt may be unable to join while any offer is open.

## Left to try

A story for each, from `tools/sim/stories/hidden_holders.h`.
