# L18. A call for all or none runs twice as far past its wait

- **Status:** fixed
- **Rank:** 4
- **Test:** `Together.BeginsNoSecondAttemptAfterItsWait` in `tools/sim/stories/together_test.cc`
- **Found by:** the seeds

## How it showed

Seed 600894, the one that failed from 600000 to 602999. A call for two leases with a wait of 56 ms had no answer 15 s later, on a host that could not compare its disks.

## Cause

Its first attempt was refused after 12 s. It then made another, only so as to end as a timeout, and that took 12 s too.

## Fix

An attempt that fails after the wait has ended is the last. If the lease was busy, the call ends as a timeout.

## Cost

None.
