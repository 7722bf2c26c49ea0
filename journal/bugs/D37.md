# D37. A grant can make the removal of an idle device fail

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_grant_opens_no_device_that_nobody_has_open` in `tests/alone/test_page_cache.py`
- **Found by:** tests of holders
- **Known issue:** A grant opens every unmounted block device for a moment, so `delpart` or `dmsetup remove` can find an idle one busy. Try again.

## How it showed

While one program took and released a lease without pause, 25 of 2,551 runs of `delpart` failed with "busy".

## Cause

Dropping a device's stale pages (D5) takes an open descriptor. A device that nobody has open has no pages, but Linux does not say which those are.

## Attempts

A daemon was built that passes over a device whose counts of reads and writes have not moved since the last drop. The test passed,
but only because its partition is new. A device that has been used since the last grant is still opened, and that is the one that a
program removes. The counts can also be switched off, and by reading, a page that was mapped at the last drop would stay for good.
Either gives a holder old data, which is worse, so it was dropped.

## Cost

None.
