# R242. A host that has just started cannot repair a disk in time unless peers vouch for the others

- **Status:** open
- **Rank:** 4
- **Test:** `EarlyRepairs.WaitForNoProbationThoughEveryPeerLacksTheSameDisk` in `tools/sim/open_bugs/first_hosts_test.cc`
- **Found by:** the fix of [R223](R223.md)
- **Known issue:** If every running host lacks one disk and a second is lost, `tenure disk repair` on a host that has only just started can wait a fence time, and the others are reset. Mend lost paths promptly.

## How it showed

It is R223's story, but both peers lack C. The wait also stays if the disk is lost before the host starts, as in release 0.4.

## Cause

The peers can vouch only for A. B has lost everything, so if C is an old copy, a host that holds leases on those two does not show. `EarlyRepairs.NeedAWordOnMostDisks` is that run.

## Fix

With a word on any one disk, the newcomer of that story joined while such a holder ran. So safety forces this fence time. For a disk that was lost before the start, the answers could serve as vouchers too, which was not built.

## Cost

None.
