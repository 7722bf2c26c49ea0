# K218. A holder that came and went makes a taker with other image disks skip a drain

- **Status:** fixed
- **Rank:** 2
- **Test:** `DisputedDisks.AReaderThatCameAndWentHidesNoKilledReadersDisk`, `DisputedDisks.NorADeadHosts`, `DisputedDisks.NorOneThatTheNextHolderOfItsIdAnswersFor`, `DisputedDisks.NorDoesAnEarlierWriterThatIsStillDraining` in `tools/sim/stories/disputed_disks_test.cc`
- **Found by:** a tester who followed other testers' leads, and wrote none of the code

## How it showed

An unmapped holder was killed, and then one that named disk 0, with writes queued there. A taker that named disk 1 was granted during the stall, and 8 of 8 old writes landed later.

## Cause

A host's entry had only the union of its holders' disks. That overlapped the taker's, so their disagreement did not show, and a wider set waited for fewer disks.

## Fix

An entry also says which of its disks are *disputed*: left out by some of its holders. A taker waits for both sets unless it has an undisputed disk, or all of them. That goes for shares, ended holders, claims that replace those, and bequests. Narrowing the union as holders go would have missed two that overlap in time.

## Cost

A reader that names fewer disks than its host's share needs a ballot of its own. A taker that disagrees with one holder waits for all their disks. A host of 0.4.0 ignores the new bits.
