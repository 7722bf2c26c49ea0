# K123. With one array down and another restored, a dead holder's last write is not waited for

- **Status:** open
- **Rank:** 2
- **Test:** `MissingArrays.AreDrainedForAForgottenHolderOfAnUnmappedLease` in `tools/sim/open_bugs/missing_arrays_test.cc`; `MissingArrays.AreDrainedForADeadHostThatNeededThem`, `MissingArrays.KeepABlindFleetFromGrantingWhatNamesThem`, `MissingArrays.AreDrainedForAForgottenHolderIfTheLeaseNamesThem` in `tools/sim/stories/missing_arrays_test.cc`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** If one array is down and a second loses all trace of a dead holder's grant, its last write to the first can land after the next grant of a lease that names no image disks. Name them for each lease, as `tenure doctor` demands.

## How it showed

Four tests had been eased. The old cases of two are the expected failures of [T424](T424.md) and [T261](T261.md). The `hot` row passes under its old queue again, in `tests/slow`. The fourth is this story, which is back as it was.

## Cause

Since [K17](K17.md), grants do not wait for an array that is down for every host. If a second disk has lost a claim as well, which breaks the Minority assumption, nothing shows that holder or its queued write.

## Fix

A lease that names the missing array now always waits for it, as it did before K17. So the eased story passes as it first was. Any other lease waits if a dead host needed that array for its majority, as its last pulse says.

What is left is a lease that names no image disks, whose holder joined or lost its third path within the lost writes. If another host lost a pulse too, the disk is caught and nothing is granted.
Otherwise the disks read as after a plain restart beside a dead array. There the image may be on a sound array, and the brief wants its lease to move. As in [P3](P3.md), only the request can tell the two apart.

## Cost

While an array is down, a host that trusts the others blind grants no lease that names it, even a new one. That lasts until it is back or is declared gone. Such a lease's image is out of reach anyway.
