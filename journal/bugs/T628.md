# T628. A rescued guest that asks for one more image disk is never settled

- **Status:** fixed
- **Rank:** 3
- **Test:** `Starts.ARescuePassesToItsTakerWhateverDisksThatNames` in `tools/sim/stories/starts_test.cc`
- **Found by:** a tester of the clients and connectors, who wrote none of the code

## How it showed

It was stopped on purpose after 45 s, and `tenure-ha` started it again.

## Cause

Its start got a new rescue under a new generation, which `tenure-ha` did not know.

## Fix

That of [K419](K419.md): the generation stays.

## Cost

None.
