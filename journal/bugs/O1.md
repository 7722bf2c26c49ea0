# O1. NBD probes starve the host's own pulse

- **Status:** fixed
- **Rank:** 4
- **Test:** `NbdDiskTest.AnAbortCostsASlowServerFewProbes` in `src/platform/disks/nbd_disk_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

With 100 real hosts on starved arrays that serve hosts by turns, 5 to 10 were reset after the daemons restarted, in each of four runs.

## Cause

Until a new connection was trusted, it and the idle one were probed 2 to 4 times a second, outside the host's queue. Its share was 2 requests a second, and its pulse waited behind them.

## Fix

Since `0541cdf`, unanswered probes thin out to one in 2 s, and the idle connection is probed again only for an answer to a probe that was sent after its last.

The review's workload had no reset in one run. The unit test fails under the mutation `unanswered-probes-thin-out`. The simulator still has no such probes.

## Cost

After a cut that loses the probes' answers, a host can be up to 1.5 s later to use the disk again.
