# T83. A prompt `disk repair` asks for no `--vacated` while other hosts use the old array

- **Status:** fixed
- **Rank:** 2
- **Test:** `Repair.IsRefusedBeforeTheOtherHostsHaveSaidWhatTheyReach` in `tools/sim/stories/repairs_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

One host's address for a disk was pointed at a blank LUN on another array, and the repair was run there 5 s later. It was accepted, though
another host had an image on the old array. That host died with a write in flight, which landed after the next holder's. The same
command 25 s later was refused.

## Cause

The repair read the pulses once, and counted only those that were later than the new disk. It took the lack of such a pulse for
proof that nobody used the old disk.

## Fix

The repair canvasses the hosts, as `disk gone` does: each must have answered. It waits only if some image may be on that array. [T120](T120.md) made the question stricter.

`Repair.OfAnArrayThatNobodyReachesWaitsForNoRenewalAndNoVerdict` demanded the bug: a repair within 5 s, with an image at stake, at a moment at
which the repairing host has read just what it reads in the case above. Two tests replace it. One keeps the 5 s wherever no image is at
stake, and with `--vacated`. The other bounds each wait, and keeps the 5 s for a repair that is begun two renewals later.

Four more stories repaired within 5 s of a swap, and now pass `--vacated`, with the same timing and assertions. In three, `Replacement.*`, a host does
still use the old array. In `GrantOnAAndB.SurvivesBComingBackEmptyWhichTakesAnOperator` a host needs the new disk for its majority, and cannot outlast the wait.

So do two hosts in `bring_back_b` of `tests/test_disks_that_forget.py`, which passes it too. Since [T122](T122.md) was fixed, the story does without it again, and the lab tries without it first.

Refusing at once, and not waiting, was tried too. It refuses every script that repairs as soon as the blank LUN shows, as the manual of 0.2.0 allows.

## Cost

A repair without `--vacated` waits up to two renewals for a host that has not seen the new disk. At first it waited for every host, which could reset one: [T122](T122.md).
