# I2. Status cannot list the leases of a stray record

- **Status:** fixed
- **Rank:** 3
- **Test:** `StraysInStatus.ShowTheirLeasesIfTheyRun`, `StraysInStatus.AreOutOfTheWayOnceAHostHasOutwaitedThem`, `StraysInStatus.StayInTheWayUntilEveryDiskHasDrained` in `tools/sim/stories/strays_in_status_test.cc`
- **Found by:** the work on incarnations

## How it showed

In [H15](H15.md)'s story, the host that joined blind runs on, while the board keeps the other host's verdict. Status from the disks was then `unavailable`, until the ID was used again.

## Cause

One look cannot tell whether a stray's host runs. A daemon watched it, but posted nothing: a new verdict would take the drains of the ID's real holder off the board.

## Fix

Status from the disks watches a stray as a daemon does, and lists its leases once it has seen it renew.
A daemon that has outwaited a stray checks every disk's drain, and then posts it as stranded, as for one that has had an heir. The board's drains are then true of it too.

## Cost

Such a status takes 3 s. It is still `unavailable`, after 8 s, while nobody can know the answer: from a stray's death until some daemon has outwaited it and every disk has drained.
The board names one stranded holder for each ID.
