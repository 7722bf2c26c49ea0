# A507. A short rollback erases a definition or a receipt, and nobody notices

- **Status:** fixed
- **Rank:** 2
- **Test:** `RolledBackWill.GivesNoOldDefinitionOnceTheOtherDiskHasDied`, `RolledBackWill.ListsNoStoppedGuestOnceTheOtherDiskHasDied` in `tools/sim/stories/rolled_back_wills_test.cc`
- **Found by:** an audit of 0.5.0, from a lead of an outside check

## How it showed

In its stories. A host that lacked disk C wrote a new definition, or a rescued guest's receipt, to A and B. B went back by a moment, and broke no connection. Minutes later a host that lacked A was given the old definition, or listed the stopped guest as lost.
A host that had every disk was right.

## Cause

A rollback is noticed only if it erases a pulse. Claims ripen for that reason, but nothing did the same for wills.

## Fix

A host that lacks a disk sends each version of its will again after the time to ripen. A rollback that erases both writes erases a pulse too.
Other hosts may write over a receipt or a trial, so those are swept, and not sent blind.

No call waits for that, since every release, definition and rescue would take 3 s longer while an array is down. That leaves [A510](A510.md).

## Cost

While a disk is missing, at most one more write of a host's will every 3 s, and one more read for each estate in which it has rescued a guest.
