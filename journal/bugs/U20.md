# U20. A host's death near an outage of most arrays stops every grant for a fence time

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_death_near_a_restart_of_every_array_delays_no_other_lease`, `test_no_run_needs_the_excuse_that_a_drain_is_owed`, `test_they_are_late_only_by_a_fence_time_after_the_break` in `tests/test_crossed_faults.py`; `HonestTwins.OfAQuickRestoreGrantBeforeTheHolderCanHaveExpired` in `tools/sim/open_bugs/brief_breaks_test.cc`; `RestoreSigns.LetAPeerDrainAnArrayThatThisHostHasLost` in `tools/sim/stories/restore_signs_test.cc`
- **Found by:** the sweep of crossed faults
- **Known issue:** If most of the arrays restart, or all of the daemons do, and a host dies within a fence time before they return, no lease is granted for up to a fence time after that. A refusal says how long is left. Ask with a wait of over a fence time. If an array stalls meanwhile, or just after a power loss, no lease that has it among its image disks is granted until it drains or is declared gone.

**This is a regression,** and the price of the fixes of [K6](K6.md), [Q1](Q1.md), [K251](K251.md) and [K255](K255.md).

## How it showed

In 23 of the sweep's first 800 runs.

| Runs | What is worse |
| --- | --- |
| 134, 674, 677 | A host dies around a restart of every array. A new lease is granted 26 s after they return (`fast`), where 6 s are allowed. |
| 2, 81, 106, 269, 307, 431, 445, 506, 591 | The same, but it is every daemon that is away. |
| 333, 533, 762, 783 | The arrays are back within 5 s, which since Q1's last fix is no different. |
| 407, 580 | One array then holds writes for good. No lease whose image is there is granted. |
| 5, 187, 363, 385, 630 | The same after a power loss. |

## Cause

Any such absence could hide a restore, so every host must check in. A dead one never does. It could be a holder that is cut off, with any lease that the
copies lack. So it is outlasted, and each grant then waits for a drain check on its image disks.

## Fix

A host that had lost its path to one array used to wait for that check for good. It now takes the word of a peer that has made it.

The runs were looked at again once hosts booted with the shipped wait, which added run 445. All 18 that the sweep excuses pass without the check-ins, so nothing else delays them.
Each that is late is granted within a fence time, a drain and the usual 6 s of the break, which a test now demands. They used to be excused for any lateness.

The rest is what safety costs. A request that can wait is held, and any other is told how long is left.

## Cost

None.
