# L11. While a host cannot drain for a holder that ended, its readers and handovers of that lease wait for disks that they do not need

- **Status:** open
- **Rank:** 4
- **Test:** `OwnStrays.HoldUpNoReaderThatNeedsOtherDisks`, `OwnStrays.HoldUpNoHandoverThatNeedsOtherDisks` in `tools/sim/open_bugs/own_strays_test.cc`
- **Found by:** the history does not say
- **Known issue:** If a holder with more image disks than its successor has crashed, and one of those arrays is down, then on that host the lease cannot be shared or migrated away until the array returns. Give every request for a lease the same image disks, as a map does. Meanwhile release it and start the guest elsewhere.

## How it showed

Found while fixing [L10](L10.md). An unmapped holder ends while array C is down. A mapped writer on its host is granted. But a
mapped reader there waits for C, and so does another host that presents that writer's offer.

## Cause

A host has one entry for a lease, and it must go on telling others of the ended holder's writes. A writer's holding can, as it
keeps everybody out. Readers pass a share, and a presenter passes an offer, so those cannot. The offer is therefore shown as a
holding until the drain.

## Attempts

A second entry could carry the duty, as a bequest does. Hosts of 0.2.0 would ignore it, pass the share or take the offer, and so
write beside the ended holder. It needs a new version of the format.

## Cost

None
