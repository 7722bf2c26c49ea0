# Z11. A restore is undone under a host whose wall clock was behind

- **Status:** fixed
- **Rank:** 2
- **Test:** `WrongWallClocks.LetNoUndoneRestoreBringBackAnHeir` in `tools/sim/stories/undone_restores_test.cc`
- **Found by:** the fix of [I1](I1.md)

## How it showed

It is I1's story, with Y's wall clock two hours behind, and two holders of its ID in the time that the disks lost.

## Cause

The second has a later epoch than Y, and then higher generations too, which [no protocol can prevent](H19.md). So it passes for Y's heir.

## Fix

A record that no verdict names is a stray until a majority shows its heir, as a blind host's always was. What one disk brings back is on a minority.

## Cost

An array may have missed two holders of an ID. A daemon that first reads its record while another array is down then waits a fence time for the leases in it, and for drain checks of their image disks.
