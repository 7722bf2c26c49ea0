# A504. An open bug's test can hide two holders

- **Status:** fixed
- **Rank:** 5
- **Test:** `Breaches.AreNamedUnlessTheyAreTheTestsOwnBug`, `Breaches.OneThatIsExpectedMustShowAndExcusesNoOther` in `tools/sim/breaches_test.cc`
- **Found by:** an audit of 0.5.0

## How it showed

By reading. ctest took any failure of a story in `tools/sim/open_bugs` for the expected one. So did pytest for the stories that fail with the cache, for crossed faults and for a fleet's power loss.

## Cause

Each looked only at the exit status, or for any failed assertion.

## Fix

A story reports each of the simulator's findings as a breach of safety, unless it is a delay, a refusal or a reset. So a check that is added later counts as one.
ctest, pytest and `scripts/test-shifted` look for those words. Eight open bugs are such breaches. Each names its own, and fails the suite if that does not show or another does.

No open bug turned out to be hiding one. The expected failures on real processes were read: none has a check of safety but its own.

## Cost

None. A story that fails in its set-up still passes for a delay that it was meant to show.
