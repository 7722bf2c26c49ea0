# Z91. If one disk is 3 s late as a fleet boots, every host audits the disks

- **Status:** fixed
- **Rank:** 4
- **Test:** `BootingCrowd.JoinsWithNoAuditThoughADiskIsLate` in `tools/sim/stories/boots_test.cc`
- **Found by:** 2,000 real hosts

## How it showed

Two boots of 2,000 real hosts took over 100 s, where others had taken 15. A host in a crowd gave up on joining without an audit as soon as one disk was silent for 3 s.
Its audit read 4 MiB from each other disk, and those reads made more disks seem silent to more hosts. No release had this.

## Cause

The fallback to an audit added to the load that set it off.

## Fix

Such a host waits up to half a fence time for the disk, unless peers have vouched for a majority by then. An audit could not pass any sooner without that disk.
With 2,000 simulated hosts, arrays of 500 MiB/s and one that is 5 s late, the last join came after 20.5 s. Before, five hosts had not joined after 47 s.
