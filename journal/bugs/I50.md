# I50. A lease that was granted before a restored disk's sweep is listed as lost again

- **Status:** open
- **Rank:** 3
- **Test:** `I50.AGrantThatCameBeforeTheSweepEndsTheListingThoughItsHostDies` in `tools/sim/open_bugs/unswept_wills_test.cc`
- **Found by:** the design's review
- **Known issue:** If a disk is restored and no host can copy the dead hosts' wills to it before it votes again, a host that lacks the disk which has a will can be granted a lost lease without taking it off the list. It does so after the sweep, unless its daemon has ended. Use `tenure lost --forget`.

## How it showed

A dead host's will is on A and B. B is restored, and the only host that reaches A cannot write to the wills of B or C for five minutes. A host that lacks A takes the lease, releases it and dies.

## Cause

A list waits for the sweep. An acquire does not, or one disk that is away and one that was marked stale would stop every grant.

## Options

Lift a disk's stale mark only once it has been swept, by whichever host lifts it. That would leave only restores that no host catches.
