# S541. With the cache, a peer that skips two disks holds up a host that is in doubt

- **Status:** open
- **Rank:** 4
- **Test:** `Repair.TwoNewDisksForOnePlaceAreNeverBothUsed` in `tools/sim/stories/repairs_test.cc`; `MuteWitness.CostsNoDrain` in `tools/sim/stories/blind_witnesses_test.cc`; `test_stories_of_slow_arrays_pass_with_the_cache_too` in `tests/test_strictness.py`
- **Found by:** `scripts/test-cached`, after [R524](R524.md)'s fix
- **Known issue:** In a cluster of over 960 hosts, a host that lacks a disk and is in doubt grants nothing for as long as some peer goes on renewing though its other writes to most disks fail. Mend either host's paths, or fence that peer.

## How it showed

A witness's writes of notices failed on two disks for an hour. A host that lacked the third refused a free lease for 5 minutes, though its reason spoke of a fence time. The table's ballots granted it.

## Cause

A host that has caught a silent loss writes its record again, but only its mark makes anybody mend the cache's flags. Without that mark, a search of the cache missed its lease, and a story had two holders.
So `Ripening::hints_at_a_loss` takes no check-in from a host whose pulse skips most disks. A host whose writes only fail says the same in its pulse.

## Left to try

Take its check-in, and make it a suspect in every search until it skips fewer. That is what the table's ballots do. It needs a model, and a bound for when a whole fleet skips two disks at once.
