# Q3. A restart of a cluster's only disk starts a failover's wait again

- **Status:** no fix possible
- **Rank:** 4
- **Test:** `OnlyDisk.DelaysNoFailoverPastAMinuteByARestart` in `tools/sim/open_bugs/only_disks_test.cc`
- **Found by:** the fix of [K6](K6.md)
- **Known issue:** With one disk, a failover takes up to 73 s if that disk restarts before the dead host's expiry, and a host that joins meanwhile grants nothing until the verdict. Use three disks.

## How it showed

In the simulator, the only disk restarts 30 s after a holder's death, and the lease moves after 68.7 s. Release 0.3.0 believed the disk at once, which was K6.

## Why no fix is possible

Take a second run. The holder is only cut off for those 30 s, as promise R2 allows, and then renews. The disk is at once restored to before that pulse, and the holder is cut off again.
The rival reads the same in both runs. In the second, the holder may write for a fence time from then.

Safety forces this wait of one fence time. A request that can wait so long is held, and any other is told how long is left: see `tools/sim/stories/forced_waits_test.cc`.

## Cost

None.
