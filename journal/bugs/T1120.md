# T1120. With short timers, ballots pass over a disk that answers within a second

- **Status:** open
- **Rank:** 2
- **Test:** `ShortTimers.LeaveABallotReadingADiskThatTakesUnderASecond` in `tools/sim/open_bugs/short_timers_test.cc`
- **Found by:** a tester of the fix of [R271](R271.md), who wrote none of the code
- **Known issue:** With timers shorter than the default, a lease can be granted twice if its holder lacks one array, a second loses acknowledged writes with no connection broken, and the third takes the rival over 0.4 s, or seems to after two short pauses. Keep the default timers, and mend lost paths promptly.

## How it showed

On real processes with `--ride-out 6`, a holder lacked B, and A was rolled back in silence. A rival was granted the lease if C was 500 ms away. So it was if C was 40 ms away, and the rival had just been stopped twice for 0.6 s. With `fast` timers it took 900 ms. That breaks S15.

## Cause

A disk does not keep up while its queue counts as crowded. The 1.2 s for that shrink with the timers, and a freeze of under a second passes for the disk's delay.

## Fix

None was tried. Ballots could go by the unscaled 1.2 s, and leave the scaled one to the pace of requests.

## Cost

None.
