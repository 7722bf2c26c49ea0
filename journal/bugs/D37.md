# D37. A grant can make the removal of an idle device fail

- **Status:** no fix possible
- **Rank:** 4
- **Test:** `test_a_grant_opens_no_device_that_nobody_has_open` in `tests/alone/test_page_cache.py`; `test_the_grant_of_an_image_opens_no_other_device` in `tests/alone/test_page_cache.py`; `open_volume` in `tools/san/open_images.py`
- **Found by:** tests of holders
- **Known issue:** The grant of a lease that names no block device as its image opens every unmounted disk and partition for a moment, so `delpart` or `losetup -d` can find an idle one busy. Try again. The device mapper's are not affected.

## How it showed

While one program took and released a lease without pause, 25 of 2,551 runs of `delpart` failed with "busy".

## Cause

Dropping a device's stale pages (D5) takes an open descriptor. A device that nobody has open has no pages, but Linux does not say which those are.

## Attempts

A daemon was built that passes over a device whose counts of reads and writes have not moved since the last drop. The test passed,
but only because its partition is new. A device that has been used since the last grant is still opened, and that is the one that a
program removes. The counts can also be switched off, and by reading, a page that was mapped at the last drop would stay for good.
Either gives a holder old data, which is worse, so it was dropped.

The grant of a block device now opens only that, and those on it and under it. No grant opens a device of the device mapper's whose [count](../open-count.md) is 0.

## Two runs that no host can tell apart

A process opens a partition, reads a page, and sends the descriptor into a socket's queue. In the first run it stays there, so the page stays cached while another host writes. In the second the socket is closed first, and the page goes. A bare name is then granted.

In the first run the grant must drop the page, which takes an open. In the second it should not open the partition. `/proc` shows no descriptor in either, the device's counts of requests are the same, and Linux shows nobody a partition's openers or cached pages without an open.

## Checked

A language model that wrote neither the code nor the argument checked it. The runs read the same, and to skip the open could give a stale read, which is worse than a removal that must be tried again.

## Cost

None.
