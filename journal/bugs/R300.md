# R300. Daemons that keep being killed in mid-pulse, each within 2 s of its start, get the host reset

- **Status:** open
- **Rank:** 4
- **Test:** `AimedKills.ResetNoHost` in `tools/sim/open_bugs/aimed_kills_test.cc`
- **Found by:** the fix of [K302](K302.md)
- **Known issue:** If daemon after daemon is killed within a drain check of its start, and five of them in mid-pulse, the host is reset. A client that can crash it can cause that only if a check takes over half the expiry. Stop whatever kills them.

## How it showed

In the simulator, a hundred daemons in a row were killed within 1.5 s of their start, at a pulse if they sent one.

## Cause

Each such kill spends one of six slots. A slot comes back only after a drain check on one connection, and no daemon lives that long.

## Fix

None yet. A daemon that is short of slots now sends few pulses, which only puts the reset off. Adding up the rounds of several daemons, or freeing a slot whose pulse is seen to have landed, would weaken the Drain assumption, so neither was built.
More slots would not help either: the story kills each daemon before any pulse is answered. A process that outlives the daemon would have to hold the connections, and that is left to try.

## Cost

None.
