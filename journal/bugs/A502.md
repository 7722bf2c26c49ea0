# A502. Connections that keep breaking in mid-pulse, each within 2 s of the last, get the host reset

- **Status:** open
- **Rank:** 4
- **Test:** `AimedBreaks.ResetNoHost` in `tools/sim/open_bugs/aimed_breaks_test.cc`; `UnluckyDraws.ResetNoHostInAMinuteOfBreaks` in `tools/sim/open_bugs/unlucky_draws_test.cc`
- **Found by:** an audit of 0.5.0, which ran the stories on other seeds
- **Known issue:** If connections to most disks break again and again, none lasts for a drain check, and six breaks strike a pulse, the host is reset. Mend the paths.

## How it showed

`SpentRings.ShutNoClientOutForGoodIfTheDisksNeverDrain` reset its host on 3 seeds of 30. Three daemons had died in mid-pulse, and every connection then broke every 1.5 s for a minute.

## Cause

It is [R300](R300.md), with breaks in the place of kills. A pulse that is in flight at a break spends one of six slots, and only a drain check on one connection gives it back. Three more pulses were struck, and no connection lasted for 2 s.

## Fix

None. A newer pulse in such a slot could be overwritten by the older, and a judge would then take a running host for silent. More slots only put the reset off.
