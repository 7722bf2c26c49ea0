# T120. `disk repair` takes a host's silence for proof that it has left the old array

- **Status:** fixed
- **Rank:** 2
- **Test:** `Repair.IsRefusedWhileTheOldArrayHangsForTheOtherHosts`, `Repair.IsRefusedIfTheHostThatUsedTheOldArrayHasDied` in `tools/sim/stories/repairs_test.cc`
- **Found by:** tests of T83's fix

## How it showed

[T83](T83.md)'s story, but the old array hung for 25 s, or the host that used it had just died. The repair was accepted, and the dead holder's write landed after the takeover.

## Cause

A host that got no answer at the address counted as not using the old disk, and so did one with a verdict.

## Fix

Every live host must say that it gets answers there, and does not use them. A dead host that held leases must have been drained on that disk. The wait for a silent host ends in a refusal.

The refusal now says "may still have the old disk", and the stories match those words. The case with a death left `Repair.WaitsForEachHostOnlyUntilItHasSpoken`, as it demanded this bug. `Repair.WaitsForNoHostThatDiedAndWasDrained` has what was right in it.

[L20](L20.md) has the holders that this missed.

## Cost

A repair under leases needs `--vacated` if any host is silent, is cut off from that array, runs 0.2.0, or died while the array was down.
