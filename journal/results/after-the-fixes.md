# The main job after the fixes of two writers

Several fixes since 0.5.0 changed the protocol: doubts about hidden holders, what ripens, and how a change of disks ends. The simulator and small labs cannot show what those cost a whole fleet.

## The question

On 800 real hosts, do `storm` and `stall` still keep every promise and reset no host, and has the failover moved from 38.2 s? The usual machine is full of other tests, so they run on one borrowed machine of 32 cores.

## At 33943e05

One run of each, by `scripts/bench storm stall`, on an AMD EPYC virtual machine. Its steal was 7% on average, and 30% at most.

| Row | Result | Resets |
| --- | --- | --: |
| `storm` | The failover took 38.25 s, and every lease was held again. | 0 |
| `stall` | 2,930 were granted that asked during the stall, and 1,004 after it. The latter had a p50 of 16 ms and a p99 of 1.9 s. | 0 |

Every promise held. Release 0.5.0 did not run beside it, and nothing was timed beside a dead array, where the fixes have their price.
