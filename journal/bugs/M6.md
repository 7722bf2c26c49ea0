# M6. A dead host's failed write holds up leases until a lost array returns

- **Status:** fixed
- **Rank:** 3
- **Test:** `UnsavedRecord.HoldsUpNoNewName`, `UnsavedRecordAndOffer.HoldsUpNoLaterHandover`, `UnsavedRecordAndOffer.HoldsUpNoLaterTakeBack`, `UnsavedRecordAndOffer.HoldsUpNoLaterHandoverOnceAnAuditHasPostedIt`, `UnsavedRecordAndOffer.HoldsUpNoLaterTakeBackOnceAnAuditHasPostedIt` in `tools/sim/stories/unsaved_records_test.cc`
- **Found by:** the history does not say

## How it showed

A host was cut from A and B, and its record landed on C alone. It was reset, and C died. After another host's daemon restarted, no
older lease could be handed to that host, it could not take back its own offers, and it was refused each new name that had C as an
image disk.

## Cause

Hosts posted any record that a majority lacked, since a disk may have lost it. To a host that cannot audit every disk it is then
hidden: it could cover any lease, and have taken any offer.

## Fix

A host that has found a majority of the disks sound, and has kept those connections, knows that they have lost nothing. If they all lack a record, it was never on a majority and nothing
was granted on it. That host now posts only the newest record that those disks have, in a comparison and in a verdict.

An offer has a *date*, which its giver makes a floor. So whoever takes it writes a higher generation, and a hidden record that is no higher cannot have.

## Cost

The format gains four bytes of an offer that 0.2.0 ignores. Its presenters obey the floor, and its offers have no date, so they wait as before.

A host with new connections that reads the record on C must still post it, since to that host it is just what a grant that B has lost looks like. So does a daemon of 0.2.0.
If C then dies before it has drained, new names on C wait for it, as they would after a real loss.
