# T3. A maintenance forgets that a disk was replaced

- **Status:** fixed
- **Rank:** 2
- **Test:** `RetiredDisk.IsStillKnownAfterTwoMaintenances`, `RetiredDisk.ThatIsNotKnownAsOneVouchesForNoDrain` in `tools/sim/stories/revisions_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

Disk 2 was replaced, and the cluster later had a maintenance. A second `maintain`, on a machine that still listed the old LUN, drained that one in
place of the real array. A dead host's writes then landed among the next holder's. Status also advised a repair that threw the good disk out.

## Cause

Maintenance reset the copy numbers, so a retired LUN looked like a current one that had been restored.

## Fix

Copy numbers are carried into each revision. Status, the doctor and `maintain` call such a LUN replaced. `maintain` accepts it only if the others are no
sound majority, as it may be a restored disk that the cluster cannot do without.

Numbers that 0.2.0 reset are lost. So any disk that missed the last revision also leaves a duty to drain, as one that is left out does.
Both tests failed without the fix, and the original `maintain` now exits with 69. A `disk repair` that is run against the advice still takes the old LUN back.

## Cost

After a maintenance that included an older disk, the first grants wait for one drain check. The labels and marks are as after a repair, so 0.2.0 reads them.
