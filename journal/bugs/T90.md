# T90. A blind claimant whose last record is on one disk leaves a dispute for good

- **Status:** fixed
- **Rank:** 3
- **Test:** `BlindClaimants.HoldUpNoGrantIfTheirLastRecordIsOnOneDisk` in `tools/sim/stories/repeated_epochs_test.cc`
- **Found by:** tests of tools

## How it showed

[H15](H15.md)'s fix caused it. A host that had joined while an array was down lost two disks, tried an acquire, and was reset. On real processes its failover took 85 s and not 45.
From then on each join or reload granted nothing for 47 s, and status from the disks was `unavailable`.

## Cause

The judge named the last record that a majority had, and readers wanted the newest copy named. A host that had settled the dispute told nobody.

## Fix

A verdict counts if it names any copy of that host's record that the reader sees. A host that settles a dispute posts the record's `highest`.

## Cost

None.
