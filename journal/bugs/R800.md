# R800. A brief break of most connections stops grants for up to two renewals

- **Status:** open
- **Rank:** 4
- **Test:** `BriefCheckIns.LeaveALoneHostItsDisksWithinTwoSeconds`, `BriefCheckIns.HoldUpNoBallotOnceTheDisksAreBack` in `tools/sim/open_bugs/check_ins_test.cc`
- **Found by:** a second reader of the changed tests, who wrote none of the code
- **Known issue:** After most of a host's connections break, however briefly, it grants nothing for up to two more renewals. Ask with a wait of some seconds.

## How it showed

Two stories were given that much longer. With no death, a grant comes 2.6 s after the disks return, where 1.5 s were allowed. With a death it is [U20](U20.md).

## Cause

Since [Q1](Q1.md)'s fix such a break may hide a restore, so the hosts check in.

## Fix

None was tried. It is what that fix costs.

## Cost

None.
