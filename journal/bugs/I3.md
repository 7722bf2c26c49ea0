# I3. A frozen blind claimant writes over a host that has won a later epoch

- **Status:** open
- **Rank:** 2
- **Test:** `FrozenClaimants.WriteNothingOverTheWinner` in `tools/sim/open_bugs/stray_records_test.cc`; `FrozenClaimants.HideNoLeaseOfTheWinner` in `tools/sim/open_bugs/hidden_winners_test.cc`
- **Found by:** the work on incarnations
- **Known issue:** If one array was restored while another was down, and two hosts claim one ID as that one returns, the loser's first write can land on the winner's record. Until the winner rewrites that, a host that starts can be granted its leases. Bring the array back before you start hosts.

## How it showed

In [H15](H15.md)'s story, Y wins epoch 1 on B and C, and freezes before its first write. W reads A's verdict on epoch 1, wins epoch 2, and joins. Y wakes and writes over W's record.
A third host that had lost A was then granted W's lease, so this has rank 2, and not 3 as first thought. The restore breaks the Minority assumption.

## Cause

A door did not say when it was closed, so W took the verdict on the lost host for one on Y's claim.

## Fix

Dates on doors and verdicts closed it. They were taken out before any release, since a verdict's [did not fit the released format](T640.md), and a door's [wasted claims](T602.md).

Left to try: a blind claimant puts its salt in the door, and the next claimant waits until it has seen that door stand for a fence time, unless the verdict names that salt. [S1](S1.md)'s wait before a claim may serve for both.

## Cost

None so far.
