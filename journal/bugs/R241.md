# R241. While a disk is down, a bad record of a dead host holds up acquires until its verdict

- **Status:** open
- **Rank:** 4
- **Test:** `BadRecords.HoldUpNoAcquireBeforeTheVerdict` in `tools/sim/open_bugs/bad_records_test.cc`; `VotedOut.ADeadHostsBadRecordHoldsUpNoAcquire` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** the fix of [C1](C1.md)
- **Known issue:** While only a bare majority of the disks answers, a bad sector in the record of a host that has just died holds up every acquire for a fence time. If its area is bad there too, that lasts until a disk is back. The refusal names the ID. To prevent it, vote a lost array out early, with `tenure disk remove`.

## How it showed

It is the story of C1, with a wait of 20 s.

## Cause

Until its verdict the host may be running, and the bad sector may be the only one to show its last claim.

## Fix

None was tried. A ballot could go by the area, as the judge does. But only the record tells of some releases, and of an order to reset.

## Once the disk is voted out

After [the vote](../following-steps.md), one good copy of two proves a record, and the acquire takes 0.2 s. Until then the bad copy may be the only one with the last claim. A vote that begins after the death waits for the verdict too.

## Cost

None.
