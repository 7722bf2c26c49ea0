# K721. A share leaves its count to a grant that never makes it

- **Status:** fixed
- **Rank:** 1
- **Test:** `shares_of_a_lun_and_its_partition` in `tools/san/open_images.py`
- **Found by:** a tester of 0.5.0

## How it showed

A service had a volume open after its share's holder had ended, and the share waited. A share of one of the volume's partitions came and went, and the volume was free. Another host was granted it, and the service overwrote its write. Cancelled requests for shares of the volume did the same.

## Cause

A lease's end stopped counting as soon as any device around its image was in use. But the other grant counts only its own device, and one that its caller had given up on counted nothing. A share whose offer was draining also passed for one in use.

## Fix

The count is left only to a grant of that very device which is in use, and whose end will count. Once it is left, this end sets no flag. Every such share now does count: also one that its caller gave up on, a guest's whose start failed, and a guest's that was on offer. Those three have no test of their own.

To have every share wait for the count itself was not built. Each command that shared a running guest's disk would have left an ending lease behind for as long as the guest ran.

## Cost

The share of a whole device now ends only once its partitions' users have closed them. A cancelled share waits for the count.
