# K643. Limits in the tests were eased

- **Status:** open
- **Rank:** 5
- **Test:** `SlowSecondPaths.DelayNoImageOnAnotherArray` in `tools/sim/open_bugs/slow_second_paths_test.cc`; `NarrowCaches.LetTheWinnersOfAStormWaitForNoLosers` in `tools/sim/open_bugs/narrow_caches_test.cc`
- **Found by:** a review of the design, by somebody who wrote none of the code
- **Known issue:** Two stories of failovers on slow arrays allow 3 s more than they once did. Many others were eased for the price of ripening: see `journal/test-changes.md`.

## How it showed

`SlowSecondPaths` went from 39 s to 60, and the storm with a cache from 42 s to 45. Runs that are excused for [U20](U20.md) rose from 4 to 17, and `TestCluster` booted with no wait to join.

## What is left, and why

| Limit | Now | Why it is not back |
| --- | --- | --- |
| `SlowSecondPaths`, 39 s | 42 s. The story with 60 s has gone, as `LateFailovers.AreLateByNoMoreThanTheSlowDisksLatency` has the same steps. It takes 40.5 s. | [R201](R201.md). The verdict needs a read of the 3 s array that begins after the expiry, and the drain check counts only from the verdict. |
| The storm with a cache, 42 s | 45 s. It takes 41.4 to 43.5 s. | [R955](R955.md). Its winners read the table, and must still announce their claims in the cache. A flag that no search checks must follow its page, which is one more round trip of 0.6 to 1 s. |
| The runs that are excused for U20 | See [U20](U20.md). | |

`TestCluster` boots with the shipped wait since [T800](T800.md)'s fix.

## What could restore them

The drain check could begin when the verdict is due, and count if the slow read then shows no later pulse. By the timeline that gives 38.5 s.
It changes what a drain proves, so it needs the model first. It has not been tried.

In the storm, a winner could read its own flag with the table, and so send it with its page. That has not been tried either. The story's 200 hosts have a cache only by a setting for tests, so measure a storm on a format for 2,000 first.

## Cost

None.
