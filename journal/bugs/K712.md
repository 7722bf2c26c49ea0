# K712. A lease that names a removed disk is taken over with no drain

- **Status:** fixed
- **Rank:** 2
- **Test:** `MovedImages.AreDrainedForATakerThatNamesTheirDisk`, `MovedImages.AreDrainedAfterAReader`, `MovedImages.AreDrainedThoughTheDeadHoldersIdIsInUseAgain`, `MovedImages.AreDrainedAfterAHolderIsKilledOnALiveHost`, `RemovedDisks.LeaveAHolderUnmappedThoughOthersGetTheirNumbers` in `tools/sim/stories/moved_images_test.cc`; `DeviceArrays.RuleOutNoDeviceForALeaseWhoseDiskHasLeft` in `src/daemon/holders/device_arrays_test.cc`
- **Found by:** two testers of 0.5.0, on real processes

## How it showed

A guest ran with image disk 0. Its image moved to array 3, and `tenure disk remove 0 1 --vacated` succeeded, as the runbook has it. Array 3 then stalled, and the guest's host died.
The next holder was granted during the stall, and the old writes landed after its own.

## Cause

Each reader of a lease's disks cut them down to the present ones. That left none, which also means "writes nowhere". The same cut was in takeovers, bequests, a live host's stray writes, clean offers, the daemon's own drains and its choice of stalled devices to wait for.

## Fix

`ImageArrays` is the one place that turns named disks into arrays. If any of them has left or is leaving, the answer is every array. `NamedDisks::within` is gone, so nothing can cut a set any more.
The rule is applied by whoever reads an entry, so it also covers a holder that is dead or runs 0.5.0. A live holder adds the other disks to its entry as well, since a later `tenure disk add` uses the numbers again.

A third value, "not known", was not added to the stored set. It would need a new format, and a set with a disk that has left already says as much.

## Cost

Such a lease is unmapped: its takeover waits for every array. [A600](A600.md) is what this leaves. A taker or a holder's host that still runs 0.5.0 has the old fault, so remove disks only once every host is upgraded.

The first fix made the daemon drain every array after a failed write under an unmapped name, though it knew the device's. `test_an_unmapped_name_drains_the_array_of_a_device_that_has_failed` showed that.
