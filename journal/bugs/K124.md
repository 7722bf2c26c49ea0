# K124. Some stories fail with the cache on

- **Status:** open
- **Rank:** 5
- **Test:** `test_stories_of_slow_arrays_pass_with_the_cache_too` in `tests/test_strictness.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** About a dozen stories, most of slow or broken arrays, fail with the cache, which clusters of over 960 hosts use.

## How it showed

`table_only.txt` leaves them out, though they count no requests. Three of the first five now pass, and [K641](K641.md) brought out eight others.

## Cause

| Story | With the cache |
| --- | --- |
| `FairArrays.LetNoOverloadDelayAFailover`, and `OverloadedStorm.OtherAcquiresGiveWayToIt` on two of its four queues | No lease moves in 55 s. They are [X11](X11.md). |
| `Storm.OnNarrowDisksTheWinnersDoNotWaitForTheLosers` | It takes 42.0 s, and must take less. It is [R955](R955.md). |
| `LoneWitnessesOfAFleet.GoByNoOldWordOfThatPeer`, on one seed | Beside a disk of 8 s there is no verdict in 62 s. It has not been traced. |
| Two of `BriefBreaks` | The failover comes 59.7 s after the break, not 39.3. No host reads the table once it has joined, so none is enrolled, and each waits for [the longest fence time](T800.md) that the format allows. |
| `OneArrayDown.ANewNameIsGrantedAfterASecondRestarts` | It takes 40.8 s, not 38.6, and fails on 4 seeds of 7. It has not been traced. |
| `LateReceipt.AnEarlyTrialEndsWithItsClaim` | The will has not changed 0.5 s after the claim, on 2 seeds of 7. It has not been traced. |
| `Laggards.StayPassedOverWhileTheOtherArraysAreBusy` | One acquire takes 1.6 s, and must take under 0.8. Since F900 a start needs a census, and no host begins one ahead of time for that alone. To begin it once leave is ripe, on quick arrays only, was not tried. |

## Fix

Seven run unchanged with the cache forced on, and each is expected to fail. Four that fail only on some seeds pass on their own, and run only without the cache.

## Cost

Half a minute of CPU in CI.
