# T204. One array that takes about a second puts a failover on another off by up to 3 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `OneSlowDisk.LeavesAFailoverWithinItsPromise` in `tools/sim/stories/one_slow_disk_test.cc`
- **Found by:** tests of [E2](E2.md)'s fix

## How it showed

With one array at 30 ms to 20 s, 58 of 400 simulated failovers took over 39 s, and the worst 41.8 s.

## Cause

Such an array still keeps up, and a silent host ends the leave to pass over it. So six requests in a row waited for it: the verdict's read, the claim, the table, and three of the will's.

## Fix

The verdict passes over a slow minority that the proof of the expiry has heard. The will is read during the ballot, and the waiters' turns are shorter by two of that array's requests.
