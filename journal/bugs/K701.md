# K701. Leave goes on while a host's claims miss a disk that it needs

- **Status:** fixed
- **Rank:** 1
- **Test:** `Leave.EndsWhileAHostsClaimsMissADiskThatItNeeds` in `tools/sim/stories/hidden_holders_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

With `--drain 30`, C is far, so every host has leave to use only A and B. B fails R's writes for 0.15 s. R is granted a lease on A and C, and A goes back 12 s in silence. H is granted the same lease in 20 ms, and both write.

## Cause

After a failed write, R's record waits for a drain check on B, so its ballots go without B. Its pulses still went to B, and named no skipped disk: they went by the link's state, and the ballots by the mirror's.

## Fix

A ballot can go without a disk only if that lacks its claim. So each pulse now names every disk that has lacked a version of the host's record for half a second and two round trips, whatever the reason: a failed write, one that is stuck, a dead daemon's, or an ID's filler.

## Cost

While one host waits for such a drain check, there may be no leave. Every ballot then waits for a far disk, or ripens beside a dead one.
