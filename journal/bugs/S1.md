# S1. A host starts on disks that were all restored, under a running holder, to when no host ran

- **Status:** open
- **Rank:** 2
- **Test:** `RestoredTogether.AHolderThatNoCopyShowsKeepsItsLease` in `tools/sim/open_bugs/restored_together_test.cc`
- **Found by:** the fix of K6
- **Known issue:** If the only disk, or a majority, is restored while hosts run, to a copy from when none ran, a host that starts just then can be granted a held lease. Stop every host first, and run `tenure maintain` before they start again.

## How it showed

In the simulator, the disks are restored to how `tenure format` left them. A rival starts before the holder has reconnected, joins, and is granted its lease. This breaks the Minority assumption.

## Cause

The rival reads what it would in a cluster that has just been formatted, where the manual has it join within 5 s. The brief expects a slow join, so nothing forces that.

Likewise, a host that took an offer and died leaves no trace if every disk loses that. No wait helps there.

## Fix

Not yet built. It needs three changes to [the probation](../one-probation.md):

1. In `account_for_every_host`, a host that may not see every other is never done, even if none shows. Only a voter's word or a fence time ends its wait. That deletes `have_all_shown_left`.
2. A newcomer withholds its trust, as after a sign, so that it claims no ID meanwhile. That closes [Q1](Q1.md)'s free ID, and deletes `saw_a_sign_`. `Crowd`, which claims with no trust, must wait too, and a large fleet's first hosts must be chosen without IDs.
3. `disk repair` needs a host that has joined, so step 2 would bring [K103](K103.md) back. A newcomer must still be able to repair a disk without which its peers cannot renew.

Step 1 alone stops the second holder, unless the rival happens to take its ID. Nearly every test would then wait a fence time as it sets up, so the fixtures need a peer that already votes.

## Cost

A cluster's first grant, and a lone host's after each clean start, would take 38 s.
