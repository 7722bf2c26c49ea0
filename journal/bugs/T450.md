# T450. A LUN that stalls while a spare ID is filled resets the host that is joining

- **Status:** fixed
- **Rank:** 4
- **Test:** `SpareIds.ALunThatStallsWhileOneIsFilledResetsNobody` in `tools/sim/stories/growth_test.cc`
- **Found by:** the simulator's seeds

## How it showed

In seeds 813 and 2647 with `--luns`, one disk stalled just after a host had won an ID behind a gate. The host was reset. No release had this.

## Cause

The filler waited for every disk, with the watchdog armed and before the first pulse. The claim ran out of time, and could not disarm while its write was stuck.

## Fix

A disk that stalls is left unfilled. The host writes no record there until the filler has ended, and its notes tell the next daemon to drain that disk first.
