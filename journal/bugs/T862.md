# T862. A restored disk catches up without the cordons

- **Status:** fixed
- **Rank:** 3
- **Test:** `Cordons.ReachADiskThatIsRestoredWhileTheirHostIsDown` in `tools/sim/stories/cordons_test.cc`
- **Found by:** a tester who checked a record of requests, and wrote none of the code

## How it showed

A host was cordoned while one array was away, and shut down. A second was restored. The host booted, and was granted a lease.

## Cause

Only chance mended the buckets of hosts that were down, and a host read only its quickest majority.

## Fix

About 16 hosts mend every bucket when a disk returns. A host that boots waits up to 2 s for each disk's copy of its own.

## Cost

None.
