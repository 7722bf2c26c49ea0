# T1120. With short timers, ballots pass over a disk that answers within a second

- **Status:** fixed
- **Rank:** 2
- **Test:** `ShortTimers.LeaveABallotReadingADiskThatTakesUnderASecond` in `tools/sim/stories/hasty_ballots_test.cc`
- **Found by:** a tester of the fix of [R271](R271.md), who wrote none of the code

## How it showed

On real processes with `--ride-out 6`, a holder lacked B, and A was rolled back in silence. A rival was granted the lease if C was 500 ms away. So it was if C was 40 ms away, and the rival had just been stopped twice for 0.6 s. With `fast` timers it took 900 ms. That breaks S15.

## Cause

A disk does not keep up while its queue counts as crowded. The 1.2 s for that shrink with the timers, and a freeze of under a second passes for the disk's delay.

## Fix

Ballots go by the unscaled 1.2 s, and leave the scaled one to the pace of requests. Nothing changes with the default timers.

## Cost

With short timers, ballots now wait for a disk that takes between 0.4 and 1.2 s, unless there is leave to pass over it.
