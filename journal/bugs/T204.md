# T204. One array that takes about a second puts a failover on another off by up to 3 s

- **Status:** open
- **Rank:** 4
- **Test:** `OneSlowDisk.LeavesAFailoverWithinItsPromise` in `tools/sim/open_bugs/one_slow_disk_test.cc`
- **Found by:** a tester of [E2](E2.md)'s fix
- **Known issue:** While one array takes about a second for each request, a failover can take up to 3 s longer than promised, even of an image on another array.

## How it showed

With one array at 30 ms to 20 s, 58 of 400 simulated failovers took over 39 s, and the worst 41.8 s.

## Cause

Probably that such an array still keeps up, so the verdict and the ballot wait for it. In the run that was traced, the verdict was 0.8 s late, and the grant came 4.4 s after it.
