# T55. A write that is stuck on a replaced disk keeps the new one from draining

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_disk_that_replaces_the_stuck_one_drains` in `tests/alone/test_stuck_requests.py`; `WriteToken.AnOrphanConcernsEveryDiskThatMayBeTheOneItIsBoundFor` in `src/platform/disks/write_token_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

An array hung, and the kernel kept each host's last writes to it. It was replaced by the manual's steps, and every host showed three disks as `ok`.
But no failover to the new array came, and some hosts never wrote their records there.

## Cause

A drain check waits for the writes that an earlier daemon has left in the kernel. Their token named only the disk's place.

## Fix

The token also names the disk's copy number and its device. A check waits for it unless both differ. Disarming still waits for every such write.

A daemon whose own requests are stuck on the old device still does not see that the same address has been given a new LUN, and shows that disk as unreachable.
It must not use the new one, as its record's last write has not ended. The manual and the repair's error now say to reload it.

## Cost

None.
