# S541. With the cache, a peer that skips two disks holds up a host that is in doubt

- **Status:** fixed
- **Rank:** 4
- **Test:** `Repair.TwoNewDisksForOnePlaceAreNeverBothUsed` in `tools/sim/stories/repairs_test.cc`; `MuteWitness.CostsNoDrain` in `tools/sim/stories/blind_witnesses_test.cc`
- **Found by:** `scripts/test-cached`, after [R524](R524.md)'s fix

## How it showed

A witness's writes of notices failed on two disks for an hour. A host that lacked the third refused a free lease for 5 minutes, though its reason spoke of a fence time. The table's ballots granted it.

## Cause

A host that has caught a silent loss writes its record again, but only its mark makes anybody mend the cache's flags. Without that mark, a search of the cache missed its lease, and a story had two holders.
So `hints_at_a_loss` took no check-in from a host whose pulse skips most disks. A host whose writes only fail said the same in its pulse, and so did one whose disks took over 1.5 s.

## Fix

A pulse now also says whether its host finds any disk stale. One that does not is taken as a check-in, whatever it skips. The tests show this under `scripts/test-cached`.

## Cost

One bit of each pulse.
