# L30. The judge takes two kinds of cut for one outage

- **Status:** fixed
- **Rank:** 5
- **Test:** `Majority.PassesAWriteThatLandedBeforeWritesWereCut`, `Majority.CatchesEveryOtherGrantInACutOfReplies`, `Majority.ExcusesNoCutOfAWorkloadAsNoneHoldsReplies` in `tools/judge/checks/checker_test.cc`; `Audit.PassesAGrantWhoseClaimLandedWhileItsRepliesWereHeld`, `Audit.FindsAGrantThatNoWriteCouldHaveEarned` in `tools/sim/world/audit_test.cc`
- **Found by:** the seeds

## How it showed

Seed 13041158 at `3f382e2` reported promise 5. A host asked while its replies from two disks were held. Its writes then began to fail on all three, the replies were let go, and it was granted the lease 55 ms later.

## Cause

The grant was right. As it returned, all three disks had the host's entry for that lease, with that generation. Those writes had been acknowledged, and the read that follows needs no write.
The judge took every cut to keep requests out of the array, so it joined the two cuts into one outage.

## Fix

A fault's record says whether a cut only holds replies back, as one of the simulator's does. The judge treats such a cut as it does a stall ([M9](M9.md)). A grant that lies wholly in it is still a breach,
and so is one whose writes could not have got in before the second cut, or whose replies that cut stops too.
At first a cut that loses replies was excused too. A review showed a true breach that then passed, so it is not.

## Cost

None.
