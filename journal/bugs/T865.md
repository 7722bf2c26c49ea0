# T865. `tenure fence` says that a running stray does not exist

- **Status:** fixed
- **Rank:** 3
- **Test:** `FencedStrays.AreNotSaidToBeNoLiveHosts` in `tools/sim/stories/fenced_strays_test.cc`
- **Found by:** a tester of the timers and fencing, who wrote none of the code

## How it showed

A host had joined blind. Just after the missing array returned, `tenure fence` of it exited with 2, "no live host has the name or ID".

## Cause

The command looked only at the holders of IDs, and a stray is none until it is revived.

## Fix

While a stray may be running, a name that matches no host exits with 69, and says which ID is in doubt.

## Cost

For that time a misspelt name exits with 69 too.
