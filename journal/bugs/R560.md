# R560. A young backup that looks like a stop still gives its guests for lost

- **Status:** open
- **Rank:** 2
- **Test:** `RestoredGuests.AreNotKeptIfTheirHostLackedTheLastDiskOnlyAtTheEnd` in `tools/sim/open_bugs/restored_guests_test.cc`
- **Found by:** the work on R520
- **Known issue:** After every disk is restored from a backup that is under 11 minutes old, or of hosts of 0.4.0, `tenure-ha` can start its guests as they were then, if neither its host nor the maintenance's has run since. That takes a backup from just after a host left, or within a minute of that machine's end, or hosts that keep no notes. It can also do so after most disks are restored, if a host lacked the others for the cluster's last 10 s. Give that maintenance `--forget-lost`.

## How it showed

It is the rest of [R520](R520.md) and [T783](T783.md). The test shows the last case.

## Cause

Such machines read exactly what they would after a stop or a power loss at the time of the backup, from which the guests must come back.

## Fix

R520's two rules were built, and leave this.

A maintenance that always demands `--keep-lost` or `--forget-lost` for a lost guest was built too, and passes this test. But it refused the released runbook's plain maintenance, with the cluster stopped, so [K214](K214.md)'s reproducer could not get past its first step.
It was dropped. The brief does not force that choice.
