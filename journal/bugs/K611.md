# K611. Power cuts count against a guest that autostart brings back

- **Status:** fixed
- **Rank:** 3
- **Test:** `Starts.OneWithNoRescuerTellsAPowerCutFromTheDeathOfItsHost` in `tools/sim/stories/starts_test.cc`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

Each guest had a boot unit, and `tenure-ha` ran too. After two power cuts one host died, and its guest was given up.

## Cause

Only `tenure-ha` judged whether a death was a power cut ([K357](K357.md)). Any other start of a lost guest is a rescue too, and carried the count of deaths on without that judgement.

## Fix

The daemon makes the same judgement for such a start, with the same code (`Lifetimes`). It goes by the pulses that it has seen anyway, which in a large fleet are a sample.

Two other ways were not taken. To forgive every death that such a start follows would hide a guest that kills its host at each boot. To read every pulse would cost a fleet of 800 hosts 320 MB of reads just as it boots.

## Cost

No I/O. A host that has seen no peer's recent pulse takes the death for a power cut. At most ten are forgiven, as before.
