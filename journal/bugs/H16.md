# H16. A host that loses its claim of an ID just as an array hangs is reset

- **Status:** open
- **Rank:** 4
- **Test:** `StuckClaims.AHostThatLosesItsClaimIsNotReset` in `tools/sim/open_bugs/stuck_claims_test.cc`
- **Found by:** the work on W18
- **Known issue:** A host that is joining is reset if an array hangs within the few round trips of a claim that then fails, or of a notice that it posts, and the kernel keeps its write. It has no leases yet. Start `tenured` before other work.

## How it showed

In the simulator, C hangs for ten minutes as the claim's first write is sent, and a rival closes the door on B. The host is reset without having joined.

## Why it is hard

On these disks a claim must write a door, which the ID's later claimants write too. If that write landed after a later one, it would reopen the door, and two hosts could win one epoch.
So it must have ended before the ID's next epoch is used, and the other hosts, those of 0.2.0 among them, take it to have ended a fence time after they see the claim.
A host that has lost cannot put that off, as only the ID's holder may renew it. Nor can it take back a write that a block device has. Its reset is the only thing that ends the write in time.

## Attempts

That leaves no fix, in disk format 2 and beside daemons of 0.2.0, for a claim that is lost to a rival. One that was lost to a failed write is now tried again: [H22](H22.md).

The argument does not hold for another format, and none has been tried. A claim could write only sectors that no later claim relies on, or a loser could have somewhere to say that it still has a write in flight, which would keep the ID from its next epoch.
Either needs every host stopped for the upgrade, to spare a host with no leases a reset.

## Cost

None.
