# R223. A disk that is lost in a host's first two seconds cannot be repaired by it in time

- **Status:** open
- **Rank:** 4
- **Test:** `EarlyRepairs.WaitForNoProbation` in `tools/sim/open_bugs/first_hosts_test.cc`
- **Found by:** the fix of [S1](S1.md)
- **Known issue:** If a disk that every other host needs is lost within 2 s of a host's start, `tenure disk repair` there waits a fence time, and the others are reset. Mend lost paths promptly.

**This is a regression,** and the price of S1's fix.

## How it showed

The test is [K103](K103.md)'s story with its old timing.

## Cause

A repair takes a lease, so it needs an ID. The host claims none until a peer has renewed twice, and its peers cannot renew.

## Fix

None was built. An early claim for a repair would reopen [Q1](Q1.md)'s free ID, and a repair with no lease could overlap another.

## Cost

None.
