# O12. On overloaded arrays with fair queues, a failover can take 90 s

- **Status:** open
- **Rank:** 4
- **Test:** `FairArrays.LetNoOverloadDelayAFailover` in `tools/sim/open_bugs/late_storms_test.cc`
- **Found by:** the seeds
- **Known issue:** If arrays that serve each host in turn are overloaded with other acquires, a dead host's leases can take about 90 s to move. Hold back new acquires during such a failover.

## How it showed

The story of `OverloadedStorm.OtherAcquiresGiveWayToIt`, with fair queues: 100 simulated hosts, arrays of 625 requests a second, and 200 new
acquires a second. Every peer waits for a dead host's 20 leases, which must move in 55 s. That test has seed 1, and passes.

At `c5a032e` it was run on seeds 1 to 16, with the load kept up until all 20 had moved. Eight took 50 to 53 s, and seed 15 took 56 s.
Seeds 4, 7, 8, 9, 12, 13 and 14 had moved none by 55 s, and took 76 to 92 s. No host was reset.

## Cause

Not traced. These seeds were not run at `f5355df`, or with the other queues.

## Attempts

None.

## Cost

None so far.
