# K123. With one array down and another restored, a dead holder's last write is not waited for

- **Status:** open
- **Rank:** 2
- **Test:** `BlindFleet.GrantsNothingThatNamesTheMissingArrayUntilItIsBack` in `tools/sim/open_bugs/missing_arrays_test.cc`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** If one array is down, a second loses its last writes, and a holder that the third never saw dies, its last write to the first can land after the next grant. Restore no disk while another is down.

## How it showed

Four tests had been eased. The old cases of two are the expected failures of [T424](T424.md) and [T261](T261.md). The `hot` row passes under its old queue again, in `tests/slow`. The fourth is this story, which is back as it was.

## Cause

Since [K17](K17.md), grants do not wait for an array that is down for every host. If a second disk has lost a claim as well, which breaks the Minority assumption, nothing shows that holder or its queued write.

## Fix

None has been tried. To undo K17 would stop every lease with default image disks, until the array is back, after any restart of a second one.

## Cost

None so far.
