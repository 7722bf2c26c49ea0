# K641. The stories failed with the cache on, and CI did not run them

- **Status:** fixed
- **Rank:** 5
- **Test:** `LateReturns.FindRoomOnAnArrayThatIsOwedPages` in `tools/sim/stories/late_returns_test.cc`; `NeededFarDisk.ServesAHostWhoseThirdDiskHasJustFallenSilent` in `tools/sim/stories/large_formats_test.cc`
- **Found by:** a review of the design, by somebody who wrote none of the code

## How it showed

`scripts/test-cached` failed in over 30 stories that it did not excuse, and one reset a host.

## Cause

With groups of two, a story's hosts boot as a crowd, and join before they trust the disks. Most of the failures acted in that moment.
Worse, hosts read the table until the pages have been audited, which takes some seconds. So a short story that passed had never used the cache.

## Fix

A story that is given a cache begins once its hosts use it. One that chooses its own groups keeps them. That left faults in the product:

| Fault | Rank |
| --- | --- |
| [S201](S201.md): a silent rollback hid a dead holder that the rival had seen | 1 |
| [S200](S200.md): pages filled a crowded array, and a late host was reset | 4 |
| A second way into [K618](K618.md), by which a free lease was not granted for a minute | 3 |
| A writer that met a holder with no ballot did not see the line, and passed a reader | 4 |

CI now runs the 2,000 quick stories with the cache as well. Ten still fail, and are [K124](K124.md).

Tiny groups are not quite a large cluster. With up to 1,280 open IDs a host falls back on the table on slow disks, and may drop its pages, which no real cluster with a cache does.
`large_formats_test.cc` has stories on a format for 2,000.

## Cost

12 CPU minutes in CI.
