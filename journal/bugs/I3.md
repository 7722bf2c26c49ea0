# I3. A frozen blind claimant writes over a host that has won a later epoch

- **Status:** fixed
- **Rank:** 2
- **Test:** `FrozenClaimants.WriteNothingOverTheWinner`, `FrozenClaimants.HideNoLeaseOfTheWinner` in `tools/sim/stories/hidden_winners_test.cc`
- **Found by:** the work on incarnations

## How it showed

In [H15](H15.md)'s story, Y wins epoch 1 on B and C, and freezes before its first write. W reads A's verdict on epoch 1, wins epoch 2, and joins. Y wakes and writes over W's record.
A third host that had lost A was then granted W's lease, so this has rank 2, and not 3 as first thought. The restore breaks the Minority assumption.

## Cause

A door did not say when it was closed, so W took the verdict on the lost host for one on Y's claim.

## Fix

Dates on doors and verdicts closed it. They were taken out before any release, since a verdict's [did not fit the released format](T640.md), and a door's [wasted claims](T602.md).

A blind claimant now puts its salt in the door. Unless the ID's notice names that salt, a joiner waits a claim's span from when it first saw it on a disk, and drains that disk. It waits before it claims, so no claim is wasted.
Two winners share a disk, where one's steps all precede the other's. So W reads the salt after its nonce, or Y reads the later door, and that one loses the disk. No clock is compared.

## Cost

If a blind host lost a race and wrote the door last, a host that asks for just that ID waits up to 38 s from its start, once. A host of 0.4.0 neither writes nor heeds the salt.
