# I3. A frozen blind claimant writes over a host that has won a later epoch

- **Status:** fixed
- **Rank:** 2
- **Test:** `FrozenClaimants.WriteNothingOverTheWinner`, `FrozenClaimants.HideNoLeaseOfTheWinner` in `tools/sim/stories/repeated_epochs_test.cc`
- **Found by:** the work on incarnations

## How it showed

In [H15](H15.md)'s story, Y wins epoch 1 on B and C, and freezes before its first write. W reads A's verdict on epoch 1, wins epoch 2, and joins. Y wakes and writes over W's record.
A third host that had lost A was then granted W's lease, so this has rank 2, and not 3 as first thought. The restore breaks the Minority assumption.

## Cause

A door did not say when it was closed, so W took the verdict on the lost host for one on Y's claim.

## Fix

A door has a date, as [a verdict has](I1.md). A claimant reads both doors after it has written its nonce. If the other has a later epoch, it loses. If that is later than the verdict, it closes its own door and loses, so the next verdict outlasts Y.
Like I1's fix, it needs [a right wall clock](Z11.md).

## Cost

If a claim fails on a host whose wall clock is far ahead, the ID's next claim can take a fence time more.
