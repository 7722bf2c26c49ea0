# X61. A sweep and one restore lose all of a cut-off host's guests

- **Status:** fixed
- **Rank:** 3
- **Test:** `LostLeases.AVersionThatOnlyARestoredDiskHadHidesNoneBeforeIt` in `tools/sim/stories/lost_leases_test.cc`
- **Found by:** a seed

## How it showed

A host that had just lost two disks wrote a version of its will to the third, and was reset. That disk was restored. No guest of the host's was listed: "no disk has the list".

## Cause

A sweep copies a live host's newest head, so that no disk shows an older one. It cannot copy the index, whose sectors the host may use again. So the head outlasted its index, and hid the durable version.

## Fix

Such a copy says that it is *bare*. If every disk answers, and only bare heads name an index, they do not count.

## Cost

If that disk dies instead, the host's guests wait until it is back, replaced or declared gone, as they did before. [R952](R952.md) has since ended that wait.
