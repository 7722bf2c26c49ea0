# H21. A verdict rests on one disk, though a peer hears the host on another

- **Status:** fixed
- **Rank:** 2
- **Test:** `LoneWitness.GivesNoVerdictWhileAPeerHearsMore` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** the work on G6b

## How it showed

In the simulator, a holder reaches A and B, a rival A and C, and a third host all three. The holder is shown a snapshot of A. The rival finds it silent and takes its lease, while the third host sees it renew on B.

## Cause

Any majority could give a verdict, even one that had only one of the host's disks.

## Fix

A judge that hears only one of the disks that the host last used gives no verdict while a running peer that uses two of them says that it sees the host renew. If no peer does, it still judges: see [G6b](G6b.md).
At first it left the verdict to any such peer, which caused [H33](H33.md).

## Cost

The verdict can wait for that peer's next pulse, or for the expiry, which is 38 s, if it stops too.
Daemons of 0.2.0 do not say which disks they use, so the rule passed them over: see [H41](H41.md) and [H42](H42.md).
