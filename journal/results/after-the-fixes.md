# The main job after the fixes of two writers

Several fixes since 0.5.0 changed the protocol: doubts about hidden holders, what ripens, and how a change of disks ends. The simulator and small labs cannot show what those cost a whole fleet.

## The question

On 800 real hosts, do `storm` and `stall` still keep every promise and reset no host, and has the failover moved from 38.2 s? The usual machine is full of other tests, so they run on one borrowed machine of 32 cores.
