# R427. A guest comes back a minute late if its rescuer dies at once

- **Status:** fixed
- **Rank:** 4
- **Test:** `Estates.TellOfARescuerThatDiedBeforeItCouldCount` in `tools/sim/stories/rescues_test.cc`
- **Found by:** `tests/libvirt/chaos_stories.py`

## How it showed

A host was switched off 0.4 s into a start. The guest was started again 63 s after that host's verdict. `tenure lost --watch` would not have told of it either, had the rescuer held nothing else.

## Cause

A verdict changed an estate's token only if its last count showed a rescue as open, and a rescuer counts a second after its trial. The other hosts had seen the trial, and waited 192 turns before they looked again.

## Fix

A host remembers whose trials have hidden an item from its lists. A verdict on one of them changes that estate's token.

## Cost

None.
