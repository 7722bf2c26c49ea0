# R954. On overloaded arrays, a takeover's losers keep its drain check from ending

- **Status:** fixed
- **Rank:** 4
- **Test:** `FairArrays.LetNoOverloadDelayAFailover` in `tools/sim/stories/storms_test.cc`
- **Found by:** that story, when [R952](R952.md)'s fix changed its draws

## How it showed

None of a dead host's 20 leases had moved after 55 s. R952's fix was not the cause: without it, the story failed on 4 other seeds of 28, and with it on 2.

## Cause

The losers of a race leave the winners' areas unread for 5 to 10 s. On these arrays the drain check takes about 10 s, so they came back just before its end. Its rounds then grew from 0.5 s to 2.6 s. A check must span four times its slowest round, so its end kept moving away.

## Fix

The losers wait up to 10 s more, for as long as the fleet gives way to the takeover.

| Over 48 seeds of the story | Without | With |
| --- | --- | --- |
| All 20 leases moved in 55 s | 42 | 48 |
| The slowest | Over 55 s | 53.7 s |

It is a matter of policy, which no Spin model has.

## Cost

In a fleet of 64 hosts or more on crowded arrays, a loser may learn up to 10 s later that the winner has let the lease go again.
