# B1. Hosts that boot together can get a host reset that needs a very narrow array

- **Status:** open
- **Rank:** 4
- **Test:** `SlowJoins.LeaveRoomOnANarrowerDisk` in `tools/sim/open_bugs/slow_joins_test.cc`
- **Found by:** the stories
- **Known issue:** A host that has lost one array can be reset while many hosts boot, if a second array has under a quarter of the 16 KiB/s that each host needs. Mend either array first.

## How it showed

In the simulator, 199 hosts boot while an array serves 0.7 MiB/s. Its queue passes 21 s, and a holder that needs it is reset. At 0.9 MiB/s it is not, nor under one other seed.

## Cause

The joiners push the queue from 13 s to over 21 s, so their pacing is the place to fix it. It is a regression: two renewals must now fit in an expiry of 34 s, and not 38. The same story passes with renewals 10 s apart and the longer expiry.
It passed when pulses first came every second, and began to fail after later changes to verdicts and drain checks, which were not bisected.
