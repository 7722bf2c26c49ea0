# M6. A dead host's failed write holds up leases until a lost array returns

- **Status:** open
- **Rank:** 3
- **Test:** `UnsavedRecord.HoldsUpNoNewName` in `tools/sim/open_bugs/unsaved_records_test.cc`; `UnsavedRecordAndOffer.HoldsUpNoLaterHandover`, `UnsavedRecordAndOffer.HoldsUpNoLaterTakeBack`, `UnsavedRecordAndOffer.HoldsUpNoLaterHandoverOnceAnAuditHasPostedIt` in `tools/sim/stories/unsaved_records_test.cc`
- **Known issue:** If a host loses two arrays and the third then dies within a minute, hosts that start afterwards refuse even new leases that have the dead array as an image disk, as unmapped ones do. Map the leases, or run `tenure disk gone` if the array is lost for good.

## How it showed

A host was cut from A and B, and its record landed on C alone. It was reset, and C died. After another host's daemon restarted, no
older lease could be handed to that host, it could not take back its own offers, and it was refused each new name that had C as an
image disk.

## Cause

Hosts post any record that a majority lacks, since a disk may have lost it. To a host that cannot audit every disk it is then
hidden: it could cover any lease, and have taken any offer.

## Attempts

Handovers and take-backs are fixed, and their tests failed without it. An offer has a *date*, which its giver makes a floor. So
whoever takes it writes a higher generation, and a hidden record that is no higher cannot have. That holds for a record that was
really lost, too.

New names still wait if C died before it had drained for that host.

## Cost

The format gains four bytes of an offer that 0.2.0 ignores. Its presenters obey the floor, and its offers have no date, so they
wait as before.
