# I3. A frozen blind claimant writes over a host that has won a later epoch

- **Status:** open
- **Rank:** 3
- **Test:** `OvertakenClaims.WriteNothingOverTheWinner` in `tools/sim/open_bugs/stray_records_test.cc`
- **Found by:** the work on incarnations
- **Known issue:** If one array was restored while another was down, and two hosts claim one ID at once as that one returns, the loser's first write can land on the winner's record. Until the winner rewrites that, a daemon that starts could miss its leases, and the disks are then stale for a fence time. Bring the array back before you start hosts.

## How it showed

In [H15](H15.md)'s story, Y wins epoch 1 on B and C, and freezes before its first write. W reads A's verdict on epoch 1, wins epoch 2, and joins. Y wakes and writes.
W finds its record old on B and C, and marks both stale. The restore breaks the Minority assumption.

## Cause

A door does not say who closed it, so W takes the verdict on the lost host for one on Y's claim.

## Attempts

Y also went on to join. It now looks at the doors again after its first write, and gives up: `OvertakenClaims.LeaveOneHostWithTheId`.
To stop the write, a door would have to name its closer, and each claimant would have to know that it has stood for a fence time.
