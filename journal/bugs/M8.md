# M8. A host that joins just after a restore never renews on that disk

- **Status:** fixed
- **Rank:** 4
- **Test:** `ShortOfADisk.AHostThatJoinsJustAfterARestoreRenewsOnThatDisk` in `tools/sim/stories/short_of_a_disk_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A host stopped, and started again as C came back old. It was then cut from B, and was reset, though A and C took its writes. The review's
workload passes now.

## Cause

C lacked the last pulse of the host that had stopped, and so was unshared until that host's verdict. A host sends no first pulse to such a
disk, as it might be a snapshot.

## Fix

It does once every peer that named the disk has been silent for half the expiry. On a snapshot it would see some of them renew elsewhere.
The disk still gives no vote.

## Cost

None.
