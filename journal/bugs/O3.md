# O3. One read of the table can reset its host on a fair array

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_first_read_of_the_table_resets_nobody_on_fair_arrays` in `tests/slow/test_crowded_arrays.py`
- **Known issue:** An array that serves hosts by turns, and has only 2 IOPS and 16 KiB/s for each, can get a host reset as load begins. Give such arrays three times that.

## How it showed

800 simulated hosts on fair arrays with the least capacity that the manual allows, no fault, and 400 new names a second.
`f5355df` reset one or two hosts on each of three seeds. At `1df6dfe`, seeds 1 and 2 reset none, and seed 3 one. `starved-quick` under the fair queue resets three.

## Cause

A host that has seen no slowness reads the whole table, 1,107 sectors, in one request. The array serves it at once, and then serves that host nothing until
the others have had as much. That takes 35 s, and a renewal has 28 s to spare. With three times the capacity, seeds 1 to 4 reset nobody.

## Attempts

No window is now over 576 sectors, however quick the disk has been, since an array can fill at any moment. That left one reset in 12 seeds, on seed 11.
Its host was answered 576 sectors at once, and sent the other 531 just before its pulse. The pulse waited out both, 28 s. So two windows must fit in a renewal's spare time.
What is left is to lower `kMostWindow` to 384, which makes 24 s.

## A regression, since the default expiry became 34 s

`starved-quick` under the fair queue, simulated, with one run each:

| Largest window | Hosts reset, of 800 | What else |
| --- | --- | --- |
| 576, with renewals 10 s apart and an expiry of 38 s | 0, and 3 at an earlier commit | |
| 576, as it is | **12** | |
| 512 | 2 | |
| 384 | 0 | Three stories fail, so it was not kept: `HungDisk.IsNotSentWholeTablesAsSoonAsItIsBack`, `LargeTableOnASlowDisk.IsComparedInTimeWhileAnotherDiskIsAway` and `HiddenRecord.IsStillDrainedForWhenItIsReplacedUnderAWinningClaim`. They were not traced. |

## Cost

At 800 hosts a table takes two round trips and not one, so a lone acquire takes three and not two. Larger tables take one more for every 576 IDs.
