# Z11. A restore is undone under a host whose wall clock was behind

- **Status:** open
- **Rank:** 2
- **Test:** `UndoneRestores.BringBackNoVerdictThoughAWallClockIsWrong` in `tools/sim/open_bugs/undone_restores_test.cc`
- **Found by:** the fix of [I1](I1.md)
- **Known issue:** A lease can be granted twice if most disks are restored, a host joins with its wall clock behind or the copies over 50 days old, and one disk is then restored to a later copy from before that. Run `tenure maintain` after restoring a majority, which makes every older copy unusable.

## How it showed

It is I1's story, with Y's wall clock two hours behind. On paper [I3](I3.md) comes back in the same way.

## Cause

Y's generations are then below the lost verdict's date, which [no protocol can prevent](H19.md). But that does not force two holders, so this is open.

## Options

Demand the name for every host, as for a blind one. Each verdict that is lost or overtaken would then hold up that host's leases for a second fence time, with no assumption broken: see [the journal](../incarnations.md).
