# A403. A host disarms with a write in flight to a disk that has left

- **Status:** fixed
- **Rank:** 3
- **Test:** `Leavers.LetGoOfTheirWritesToDisksThatHaveLeft` in `tools/sim/stories/last_writes_of_leavers_test.cc`
- **Found by:** a seed, once the fix of [K702](K702.md) had redrawn it

## How it showed

A host's write to a disk was held up as that disk left the cluster. The host was stopped, and disarmed its watchdog while it could still send the write.

## Cause

`Disks::let_go_of_writes` waited only for the present disks.

## Fix

It waits for every link.

## Cost

None.
