# K737. After two disks are removed, a guest with two leases never comes back

- **Status:** fixed
- **Rank:** 2
- **Test:** `RemovedDisks.KeepNoLeaseOfAGuestFromIt`, `MovedImages.AreDrainedForATakerThatNamesTheDiskThatLeft` in `tools/sim/stories/moved_images_test.cc`
- **Found by:** a tester of 0.5.0, on real processes and under libvirt

## How it showed

A guest's leases named disk 0, which was removed. `tenure guests` said that it would come back. When its host died, each start was refused with "no such image disk".

## Cause

[S904](S904.md)'s fix made only a rescue or a presenter unmapped. A guest's other leases are plain requests.

## Fix

Once the number of disks has changed, any request that names a disk which the cluster lacks counts as unmapped, by the rule of [K712](K712.md). So does one that names a leaving disk after `--vacated`.

## Cost

In such a cluster a mistyped number up to 4 is no longer refused, as the disks do not record which numbers were once in use. The lease then waits for every array, which is safe.
`Resizing.RemovesNoDiskWhoseArrayMayHaveAnImage` ended by expecting that refusal, which is this bug. It now expects the grant, and that the lease has every disk.
