# W11. Behind a stateful firewall, a 6 s cut resets an NBD host

- **Status:** fixed
- **Rank:** 4
- **Test:** `NbdDiskTest.AnIdleConnectionThatHasFallenSilentIsSoonGivenUp` in `src/platform/disks/nbd_disk_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A firewall had forgotten each disk's idle connection. After a cut of 6 s no disk was used again, though every server answered new connections, and the host's ID expired.

## Cause

After an abort, requests wait until the idle connection has answered. It was given up only after 256 probes, which is 128 s.

## Fix

If the new connection answers four probes in turn and the idle one none, the host drops both and counts a reconnection, which is always safe.

The review's test with a firewall now passes. The unit test fails under the mutation `a-silent-anchor-is-given-up`.

## Cost

Behind such a firewall, the longest cut that is ridden out is 2 s shorter, and the disk must be verified again.
