# K18. A dead host that had lost one path fails over late if another array dies

- **Status:** open
- **Rank:** 4
- **Test:** `SecondPaths.DelayNoFailoverThoughAWitnessDies` in `tools/sim/open_bugs/second_paths_test.cc`
- **Known issue:** If a host that had lost its path to one array dies together with another array, its leases move up to 10 s late, or 30 s if a second host dies meanwhile. Mend lost paths promptly.

## How it showed

The failover took 50 to 55 s on real processes, and 78 s when a second host died 32 s after the first.

## Cause

The judges hear only one of the disks that the host used, so they wait for the word of witnesses, as [H21](H21.md) requires. A witness that has died holds that up until its own verdict is near.
