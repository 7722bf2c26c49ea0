# R601. The fleet gives way to a takeover that is long over

- **Status:** fixed
- **Rank:** 4
- **Test:** `FinishedTakeovers.AreNotAnnouncedAgain` in `tools/sim/stories/finished_takeovers_test.cc`; `test_a_row_meets_its_targets` in `tests/test_overload.py`
- **Found by:** CI

## How it showed

`one-away` under `fair` [passed by its draws](../span-before-pulses.md). At `8d9a47cb` its p99 after the trouble was 0.67 s, against a limit of 0.1 s.

## Cause

A lookout announced the takeover of any host that had long been silent, without looking for its verdict. Its reads of the board gave way to that very announcement, so the lookouts kept each other from hearing.
They were still announcing 40 s after the leases had moved. When the arrays recovered, each answer of over 10 ms in the rush cost its host a rest of 3.5 s.

## Fix

A lookout announces only ahead of the verdict. After that it is for those who know that the takeover goes on: a judge that has just failed to give the verdict, the host that drains, and each host that is taking a lease over.
The last do so for at most 20 s after the verdict or a drain. Without them, an earlier fix (`f3b66a3f`) delayed rescues by up to 11 s, and was taken out.

| `one-away` under `fair` | Failover (limit 42.88 s) | p99 afterwards |
| --- | --- | --- |
| Before, three seeds | 41.3 to 43.4 s | 24 to 840 ms |
| After, two seeds | 41.7 and 41.8 s | 9 ms |

## Cost

On slow disks, a host that takes leases over writes the marks every few seconds.

It also brought needless resets to a small, overloaded fleet. So on disks that keep failing, lookouts do go on announcing, for a fence time: [R345](R345.md).
