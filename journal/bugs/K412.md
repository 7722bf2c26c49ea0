# K412. A `timers set` that succeeded is undone by an older one that did not

- **Status:** fixed
- **Rank:** 3
- **Test:** `KeptMargins.AreNotUndoneByAnOlderCommandThatReachedAMinority` in `tools/sim/stories/kept_margins_test.cc`
- **Found by:** a tester of other testers' leads, who wrote none of the code

## How it showed

A host that could write only to an array that its peers had lost tried `timers set quick` twice, and was reset. `timers set fast` then succeeded elsewhere. When the array returned, every host went to `quick`, and a stall of 12 s reset them.

## Cause

A setting was numbered from the highest that a majority showed, so one on a minority could outrank a later one.

## Fix

An operator's setting is also numbered from the generation clock, which gains a command's whole lead each second. Hosts' own proposals take smaller steps than that.

## Cost

Of two commands within about a second, either may win. A host of 0.4.0 still takes the old, larger steps.
