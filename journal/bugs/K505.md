# K505. With an array down, a reload starts a failover's wait again

- **Status:** fixed
- **Rank:** 4
- **Test:** `ForcedWaits.DoNotBeginAgainAsTheSurvivorsRestartByTurns` in `tools/sim/stories/forced_waits_test.cc`; `OneArrayDown.ReloadsTakeNoTurnsBehindAHostThatHasJustDied` in `tools/sim/stories/one_array_down_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

One array was down, a host died, and the three survivors reloaded 24 s later. The lease moved after 63 s.

## Cause

Without every disk, a verdict needed the judge's own connections to be a fence time old. And reloads took turns behind the lowest ID even if that was the dead host's, so all went at once.

## Fix

A peer's word that its connection is so old now counts for verdicts, as it did for wills. It is passed on as a voucher is, which `model/vouch.pml` covers, and holds only for the longest span that the peer knew of. Turns now go by the lowest ID that has renewed in the last 5 s. [R204](R204.md) is what remains.

## Cost

None.
