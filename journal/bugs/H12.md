# H12. A host stays blind after a stalled array answers again

- **Status:** fixed
- **Rank:** 4
- **Test:** `StalledDisks.EndBlindTrustWhenTheyAnswerAgain` in `tools/sim/stories/stalled_disks_test.cc`
- **Found by:** the seeds

## How it showed

A stalls for 2 minutes and B restarts. A answers for 5 minutes and then dies. A new lease on A is not granted in a minute, as it is in a fleet that is not blind.

## Cause

Only a new connection started an audit, and a stalled disk returns on its old one.

## Fix

A blind host audits whenever every disk answers and it has not read them all on these connections. That audit waits for a slow disk.

## Cost

One more audit by a few hosts after such a stall. The others take their word.
