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

A judge that hears only one of the disks that the host last used leaves the verdict to any running peer that uses two of them. If it knows of no such peer, it still judges: see [G6b](G6b.md).

## Cost

If that peer stops too, the verdict waits until it has been silent for the expiry, which is 38 s. If it runs and gives no verdict, as when it cannot write notices, the host's leases wait until the judge's path is mended.
Daemons of 0.2.0 do not say which disks they use, so the rule passes them over.
