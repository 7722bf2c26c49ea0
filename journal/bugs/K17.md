# K17. With one array down, a restart of a second stops every lease with default image disks until the first returns

- **Status:** fixed
- **Rank:** 4
- **Test:** `OneArrayDown.ANewNameIsGrantedAfterASecondRestarts`, `OneArrayDown.AReloadOfEveryDaemonCostsSeconds`, `StatusFromTheDisks.CallsNoLeaseFreeThatADiskHasForgotten` in `tools/sim/stories/one_array_down_test.cc`
- **Found by:** the history does not say

## How it showed

One array was down, and a second restarted, or every daemon reloaded. A name that nobody had ever held was still refused after 314 s. Release 0.2.0 recovered.

## Cause

Every host then trusts its disks blind, so it cannot rule out a holder whose record is only on the lost array. It wants a drain check of each of the lease's image disks, and by default they include that array. [P5](P5.md) is the wait before that.

## Fix

A blind host reads every running host's pulse. If none has reached the lost array within a fence time, that array is down for everyone. By the Minority assumption the others then hide no holder, so
grants do not wait for it. Its checks of the others now end as blind trust begins. A holder that the disks or the board do show is drained for as before.

While a disk is away, daemons that are told to reload take turns, so that one keeps its connections and vouches for the rest.

Status from the disks said `free`, which was true of that name. But it also said so of a held lease, if it lacked one disk and another had just come back old. With a disk away it now wants a running host's voucher for a majority.

[K123](K123.md)'s fix has since deleted the first of these, so an unmapped lease waits again: [S160](S160.md).

## Cost

With a disk away, the first host's `tenure restart` takes 2 to 12 s longer. Daemons that are all killed still wait for blind trust. An array that hangs counts as down only after 70 s.
