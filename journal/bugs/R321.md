# R321. Over NBD, a host spends a needless round trip before it renews after an outage

- **Status:** fixed
- **Rank:** 4
- **Test:** `NbdDiskTest.AFirstRequestWaitsForNoProbe`, `NbdDiskTest.AfterErrorsOnlyTheIdleConnectionMustAnswer` in `src/platform/disks/nbd_disk_test.cc`
- **Found by:** the work on [Z1](Z1.md) and [O10](O10.md)

## How it showed

A new daemon, or one whose requests had failed, needed three round trips to renew. On a busy array that is more than the 3 s that the timers leave.

## Cause

A new daemon proved that its request connection led to the server of its idle one, though it had read nothing yet.
After errors, it waited for an answer on the new connection before it probed the idle one, though the errors had shown that the path answers.

## Fix

It does neither, so each takes two round trips.

## Cost

None.
