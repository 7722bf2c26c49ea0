# T4. One slow array that holds none of the images delays a failover by up to 20 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `OneSlowDisk.HardlyDelaysAFailover` in `tools/sim/stories/one_slow_disk_test.cc`
- **Found by:** tests of the core

## How it showed

One array took 6 s for a request, and a dead host's leases on another moved after 66 s. The test failed before the fix. The fix of [P1](P1.md) caused it.

## Cause

Both reads of a verdict waited for a slow disk for a third of the fence time, one after the other.

## Fix

If a settled majority keeps up, the read for the expiry waits only until the verdict is nearly due, and the read for the verdict for 1.5 s.

## Cost

A disk that takes over about 4.5 s no longer speaks against a verdict when another has lost pulses in silence.
