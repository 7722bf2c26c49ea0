# R271. A ballot or a verdict whose host is frozen passes over a disk that answers

- **Status:** fixed
- **Rank:** 2
- **Test:** `FrozenBallot.StillReadsTheOnlyDiskThatHasAGrant`, `FrozenBallot.ReadsAFarDiskWhoseAnswersHaveWaitedThroughTwoFreezes` in `tools/sim/stories/frozen_ballots_test.cc`; `SilentLosses.AVerdictHearsThatDiskThoughItsJudgeIsFrozenWhileItWaits` in `tools/sim/stories/silent_losses_test.cc`
- **Found by:** the search for [R951](R951.md)'s mistake elsewhere

## How it showed

In the simulator, a holder has lacked B for 7 s, and A loses its grant in silence. A rival that has every disk is frozen for 1 to 5 s at a random step of its ballot. It was granted the lease in 32 of 300 runs, which breaks S15.
So it was in 52 of 300 if it was frozen up to three times just before it asked.
A judge that was frozen as it waited for a slow disk gave a verdict on a running host, after such a loss, in 8 of 400. None of this has been tried on real processes.

## Cause

The rival held its own freeze against C, in three ways:

- The wait for the last disk ran on while it was frozen.
- Each channel noticed a freeze only when its own timer ran, and the ballot could resume before that.
- An answer that had waited through a freeze counted as the disk's latency.

## Fix

The scheduler notices a freeze for all, whoever asks first: the process is over a second late for its next turn. Each wait for the last disks then lasts another 1.5 s, and answers that span it are not timed. None of those 1,000 runs fails.

A shorter freeze still counts, so it can tip a disk that is already most of the way to the 1.5 s. With short timers that was [T1120](T1120.md). [T1121](T1121.md) bounds the waits.

## Cost

A host that wakes beside a silent disk can wait 1.5 s more for it.
