# K631. With the cache, a slow array and a lost path made a failover take a minute

- **Status:** fixed
- **Rank:** 4
- **Test:** `NeededFarDisk.LeavesAFailoverWithinItsPromise` in `tools/sim/stories/large_formats_test.cc`
- **Found by:** a stress test of 0.4.1, by somebody who wrote none of the code

## How it showed

One array took 300 to 700 ms, and a bystander had lost its path to another. A dead host's 150 leases moved after 60.9 s, where F6 allows 41.

## Cause

As in [K618](K618.md), each step waited for the far disk. A large batch reads two rows at a time while its reads take over 10 ms, which it took for a crowd. So it waited for that disk 32 times, each for less than the 1.5 s after which a disk is passed over. It also waited for that disk's sweeps.

## Fix

| Change | Real hosts | Simulated, with the array at 0.1 to 0.5 s |
| --- | --- | --- |
| None | 60.9 s | Up to 48.5 s |
| Only the quick disks say whether there is a crowd | 44.5 s | 40.3 to 46.2 s |
| That, and a batch of 24 rows in a takeover reads the table | | 39.8 to 42.1 s from 0.2 s on |
| That, and any takeover beside a far disk reads the table | 39.3 s | 37.4 to 39.8 s |

The second and the last are kept. Only the host that is taking over reads the table, since a fleet of 2,000 that all did would fill the quick arrays.

## Cost

Each winner reads the table, which is 1.3 MiB for 2,000 hosts, once or twice.
