# K123. With one array down and another restored, a dead holder's last write is not waited for

- **Status:** fixed
- **Rank:** 2
- **Test:** `MissingArrays.AreDrainedForAForgottenHolderOfAnUnmappedLease`, `MissingArrays.AreDrainedForADeadHostThatNeededThem`, `MissingArrays.KeepABlindFleetFromGrantingWhatNamesThem`, `MissingArrays.AreDrainedForAForgottenHolderIfTheLeaseNamesThem` in `tools/sim/stories/missing_arrays_test.cc`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code

## How it showed

Four tests had been eased. The old cases of two are the expected failures of [T424](T424.md) and [T261](T261.md). The `hot` row passes under its old queue again, in `tests/slow`. The fourth is this story, which is back as it was.

## Cause

Since [K17](K17.md), grants do not wait for an array that is down for every host. If a second disk has lost a claim as well, which breaks the Minority assumption, nothing shows that holder or its queued write.

## Fix

The shortcut is deleted: a blind host drains every image disk of a lease, whether or not the array is down for everyone.
Release 0.4.1 had kept it for unmapped leases, unless a dead host's last pulse said that it had needed that array. That missed a holder which joined, or lost its third path, within the lost writes. The disks then read as after a plain restart beside a dead array.

## Cost

While an array is down, a host that trusts the others blind grants no lease that may write there, even a new one. That lasts until it is back or is declared gone. For unmapped leases that undoes [K17](K17.md)'s fix, and is [S160](S160.md).
