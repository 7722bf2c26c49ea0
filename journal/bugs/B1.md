# B1. Hosts that boot together can get a host reset that needs a very narrow array

- **Status:** fixed
- **Rank:** 4
- **Test:** `SlowJoins.LeaveRoomOnANarrowerDisk` in `tools/sim/stories/slow_joins_test.cc`
- **Found by:** the stories

## How it showed

In the simulator, 199 hosts boot while an array serves 0.7 MiB/s. Its queue passes 21 s, and a holder that needs it is reset. At 0.9 MiB/s it is not, nor under one other seed.

## Cause

A blind joiner reads a slow disk without pacing if no running host needs it. It took a host for stopped after half a fence time of silence. The holder's renewals were 11 s apart and took 11 s, so it seemed stopped just because it needed that disk.
The joiners then asked for 23 s of reads at once.

## Fix

A host counts unless its whole span had passed when the joiner last read the rings. A longer span would only have moved the limit.
