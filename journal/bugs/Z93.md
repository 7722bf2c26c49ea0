# Z93. A rescuer mixes two definitions of one lost guest, and its daemon crashes

- **Status:** fixed
- **Rank:** 3
- **Test:** `Definitions.OneThatComesToLightDuringARescueIsCopiedAfresh` in `tools/sim/stories/rescues_test.cc`
- **Found by:** the seeds

## How it showed

A rescuer set room aside for a guest whose definition was marked as changing, so it needed none for the body. A later read showed the same generation with a definition, which the rescuer put in that empty room. Freeing it crashed the daemon. No release had this.

## Cause

It knew its copy by the generation alone.

## Fix

A copy remembers which body it is of, and is made afresh if the dead host's will shows another.
