# T5. One array at 1 s a request makes every acquire take 4 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `OneSlowDisk.DoesNotSetThePaceOfAcquires` in `tools/sim/stories/one_slow_disk_test.cc`; `EveryDisk.ABallotDoesNotWaitUntilAnUnreadableSectorIsFound` in `tools/sim/stories/every_disk_test.cc`
- **Found by:** tests of the core

## How it showed

With one array of three at 1 s, new names took 4 s, and waiters timed out on a lease that was mostly free. The first test failed before the fix.
In seed 9595 a ballot also waited while a disk's unreadable sector was being found. The fix of [P1](P1.md) caused both.

## Cause

A ballot waited for any disk that took under 1.5 s, for as long as it stayed so, and kept asking one that failed its read.

## Fix

A disk that has taken over 50 ms for a renewal interval, and takes four times as long as a quick majority, is passed over. So is one that has failed a read twice.
The original case passes on real processes.

Without the interval and the quick majority, the rule also acted on crowded arrays, and `OverloadedStorm.OtherAcquiresGiveWayToIt` failed.
That story is fragile on queues that serve hosts by turns: with this fix switched off, one of three other seeds took over 70 s.

## Cost

Such a disk no longer shows a grant that another has lost in silence.
