# D9. An aborted release of a share can skip the wait for the kernel

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_an_aborted_share_waits_for_the_kernel_whatever_other_shares_there_are` in `tests/alone/test_page_cache.py`
- **Found by:** the review of release 0.2.0

## How it showed

A client had a share with no image disks, and aborted a second one that had some. Nothing was written back. That case was seen to
fail without the fix.

## Cause

A release does not say which share it means, and the daemon went by the oldest.

The original reproducer counts runs of `/bin/sync`, which the daemon no longer starts, so even its control fails. The test looks at
the device.

## Fix

If one of a client's shares of a name has an image, all count as having it from the first release or offer on. Asking only whether
any has one would fail once a plain release had taken that one out.

## Cost

None worth measuring.
