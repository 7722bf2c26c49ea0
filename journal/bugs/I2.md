# I2. Status cannot list the leases of a stray record

- **Status:** open
- **Rank:** 3
- **Test:** `RepeatedEpochs.LetStatusFromTheDisksShowTheLiveHostsLease` in `tools/sim/open_bugs/stray_records_test.cc`
- **Found by:** the work on incarnations
- **Known issue:** After a restore, the disks can disagree on who has a host ID. Status from the disks is then `unavailable` for that host's leases and for the whole list, until the ID is used again. A new daemon waits about 5 s for those leases if the host runs, and a fence time if not. Ask a host that has joined, or start one with the ID that the message names.

## How it showed

In [H15](H15.md)'s story, the host that joined blind now runs on, while the board keeps the other host's verdict. In [H35](H35.md)'s, every host that knew of the heir goes down before the restore.

## Cause

One look cannot tell whether a stray's host runs. A daemon watches it, but posts nothing: a new verdict would take the drains of the ID's real holder off the board.
