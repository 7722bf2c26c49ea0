# K503. A reload forgets a slow array's longer span, so a stall of under 30 s resets the host

- **Status:** fixed
- **Rank:** 4
- **Test:** `KeptMargins.ARestartKeepsTheSpanOfSlowArrays` in `tools/sim/stories/kept_margins_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

After a reload on arrays that had long been slow, a host's fence time fell from 40 s to 36, and a stall of 29.5 s reset it.

## Cause

The notebook lacked the time since when the host had needed a slow disk.

## Fix

That spell is one struct, which is noted whole. The time with no daemon does not end it.

## Cost

None.
