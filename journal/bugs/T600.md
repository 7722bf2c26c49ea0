# T600. In a cluster with the cache, a lone host's join waits half a fence time for an array that is down

- **Status:** fixed
- **Rank:** 4
- **Test:** `ForcedWaits.DoNotIncludeALoneJoinersForAnArrayThatIsDown` in `tools/sim/stories/forced_waits_test.cc`
- **Found by:** a tester of the core, who wrote none of the code

## How it showed

With `--hosts 1000` and one array dead, a host joined after 24 s, where it takes 5 s without the cache.

## Cause

The host waited for the late disk, which spares a crowd its audits, before it had knocked to see whether there was one.

## Fix

It knocks first, on the first disk that answers.

## Cost

None. Hosts that boot together still wait for that disk.
