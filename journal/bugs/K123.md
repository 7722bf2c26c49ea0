# K123. With one array down and another restored, a dead holder's last write is not waited for

- **Status:** open
- **Rank:** 2
- **Test:** `BlindFleet.GrantsNothingThatNamesTheMissingArrayUntilItIsBack` in `tools/sim/open_bugs/missing_arrays_test.cc`; `MissingArrays.AreDrainedForADeadHostThatNeededThem` in `tools/sim/stories/missing_arrays_test.cc`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** If one array is down, a second loses its last writes, and a holder dies that joined, or lost its path to the third, within the lost time, its last write to the first can land after the next grant. Restore no disk while another is down.

## How it showed

Four tests had been eased. The old cases of two are the expected failures of [T424](T424.md) and [T261](T261.md). The `hot` row passes under its old queue again, in `tests/slow`. The fourth is this story, which is back as it was.

## Cause

Since [K17](K17.md), grants do not wait for an array that is down for every host. If a second disk has lost a claim as well, which breaks the Minority assumption, nothing shows that holder or its queued write.

## Fix

A missing array is no longer passed over if a dead host that has not been drained for needed it for its majority, as its last pulse says. The second story showed a late write without that.

What is left is a holder whose lack of the third array is itself among the lost writes. If another host lost a pulse too, the disk is caught and nothing is granted. Otherwise the disks read as after a plain restart, which is the first story.
Only undoing K17 would cover that. Any restart of a second array would then stop every lease with default image disks until the first is back, against promises A2 and A11.

## Cost

After such a death and a restart of a second array, leases that have the missing one among their image disks wait until it is back, or is declared gone.
