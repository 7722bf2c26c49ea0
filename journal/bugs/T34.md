# T34. On a SAN, an unmapped lease cannot be released cleanly once an array has died

- **Status:** open
- **Rank:** 4
- **Test:** `LateDrains.AnUnmappedLeaseIsReleasedCleanlyWhileAnotherArrayIsDown` in `tools/sim/open_bugs/late_drains_test.cc`
- **Found by:** tests of the disks
- **Known issue:** On a SAN, a lease or an election that names no image disk, and was held when an array died, does not move even at a clean release until that array is back or declared gone. Map each lease to its disk, or give `--image-disk`. `--image` finds it.

## How it showed

On iSCSI, one array went down under a leader and an unmapped `tenure run`. Both ended with 0, and their waiters had nothing until the array was back. A lease that named another disk moved, and so did one
that was taken after the array had died.

## Cause

An array's death breaks its paths, so since the fix of [G6e](G6e.md) the release waits for its drain. A lease with no map may have written to any array, as in [P3](P3.md).

## Attempts

None. Dropping the wait would bring back G6e's two writers, which are worse. It could be spared where all of an array's paths broke at once and none has come back, since no write can then have been sent again and acknowledged.
But the daemon sees only that its own LUN has been silent since before the break. An image's volume may have gone on over another session, so that rule needs each connection to be matched to its array.
`HostQueues` now does that, but it is not enough: paths are found dead some seconds apart, and the last may have acknowledged a resent write in between. The rule must also show that no write on that array succeeded after the first break.

A lease that [names its image](../one-lease-for-an-image.md) is not unmapped, so it does not wait for another array: `test_an_images_array_is_found_and_a_named_leases_is_not` in `tests/test_images.py`. That was not run on a SAN.

## Cost

None so far.
