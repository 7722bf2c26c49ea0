# H42. A witness that runs 0.2.0 does not hold up a lone verdict

- **Status:** open
- **Rank:** 2
- **Test:** `TroubledWitness.IsBelievedIfItRunsTheLastRelease` in `tools/sim/open_bugs/mute_witnesses_test.cc`
- **Found by:** the work on H33
- **Known issue:** While a host runs 0.2.0, a lease can be granted twice if a disk hides its holder's renewals and is the only one that the holder shares with the host that judges it. That is so even if a third host sees them on another disk, when that host or the judge runs 0.2.0. Mend lost paths before the upgrade, and finish it promptly.

## How it showed

In [H21](H21.md)'s story, the third host's pulses are cut down to the fields of 0.2.0. The rival is granted the lease while the holder runs.

## Cause

Such a pulse is the same whether or not its writer sees the holder renew. A judge that runs 0.2.0 also asks no witness, and that release cannot be changed.

## Attempts

H21's first fix left the verdict to any peer that uses two of the holder's disks, which needs no word from it. A dead host's leases then never moved if that peer did not watch it: [H33](H33.md).
A wait with a limit does not help, as the holder renews on the snapshot for good.

In a fleet of under 64 hosts every host watches all, so the verdict was left to a peer of 0.2.0 there. That closed the story, and was dropped, as it brought H33 back.
If that peer has only the dead host's two disks, and one cannot read a slot, it gives no verdict. The lease had then not moved after 10 minutes, with all 4 seeds, and it does move without that change.

## Cost

None.
