# T605. A newcomer whose probation ends by verdicts does not follow the wall clock

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredDisks.LetNoGenerationFallThoughTheirHostsHadShortSpans` in `tools/sim/stories/probation_test.cc`
- **Found by:** a tester of the core, who wrote none of the code

## How it showed

After `timers set fast` and a restore of every disk, a host was granted a lease 24 million generations below the last grant.

## Cause

A probation also ended once each host that the disks showed had its verdict. With short spans that came before the fence time, which alone led to the wall clock. Nor had it outlasted a holder with a longer span that the copies lack.

## Fix

That way out is gone. Only hosts that have left spare a newcomer the whole wait.

## Cost

After a power loss the wait is that of the longest span that any host may have, though the timers have been shortened since the format.
