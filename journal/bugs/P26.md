# P26. A failover is some seconds late if the dead host lacked one array and another is very slow

- **Status:** fixed
- **Rank:** 4
- **Test:** `LateFailovers.AreLateByNoMoreThanTheSlowDisksLatency` in `tools/sim/stories/late_failovers_test.cc`
- **Found by:** a check of the promises

## How it showed

On real processes, with the second array at 3 s, the leases moved after 43.9 s, where 39 s is promised. Release 0.3.0 took 48.5 s, and promised 47 s.

## Cause

The proof of the expiry and the verdict each waited 1.5 s for the slow disk, and the verdict then for the witnesses' next pulses.

## Fix

Once the expiry is proved, the verdict waits only for the disks that keep up. [K18](K18.md) ended the other wait.
