# Z11. A restore is undone under a host whose wall clock was behind

- **Status:** open
- **Rank:** 2
- **Test:** `UndoneRestores.BringBackNoHeirThoughAWallClockIsWrong` in `tools/sim/open_bugs/undone_restores_test.cc`
- **Found by:** the fix of [I1](I1.md)
- **Known issue:** A lease can be granted twice if most disks are restored, a host joins with its wall clock behind or the copies over 50 days old, and one disk is then restored to a later copy from before that. Run `tenure maintain` after restoring a majority, which makes every older copy unusable.

## How it showed

It is I1's story, with Y's wall clock two hours behind, and two holders of its ID in the time that the disks lost.

## Cause

The second has a later epoch than Y, and then higher generations too, which [no protocol can prevent](H19.md). So it passes for Y's heir. That does not force two holders, so this is open.

## Fix

With one lost holder, I1's names have closed it. Left to try: believe in an heir only if a majority shows it, as for a blind host. An array that returns with old records would then hold up their leases whenever another is down.

## Cost

None so far.
