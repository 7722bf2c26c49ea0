# T333. An heir that joins in a crowd drops the drain for a record that every disk has lost

- **Status:** fixed
- **Rank:** 1
- **Test:** `BootingCrowd.InheritsTheDrainOfARecordThatOnlyTheBoardTellsOf` in `tools/sim/stories/boots_test.cc`
- **Found by:** tests of gates and crowds

## How it showed

Only an audit noted that a record was behind the board. An heir with no audit inherited nothing, and a rival was granted the lease while the dead holder's write was still queued. No release had this.

## Cause

A host in a crowd joins with no audit.

## Fix

Before its claim, such a host reads the ID's notice and record from every disk, and treats a record that is behind as hidden.
