# E3. A request outlasts its wait while its claim is stuck in the kernel

- **Status:** fixed
- **Rank:** 3
- **Test:** `Writes.OfAClaimThatAreStuckInTheKernelHoldUpNoRefusal` in `tools/sim/stories/writes_test.cc`
- **Found by:** the seeds

## How it showed

Seed 1415 with `--luns`. One write of a host's record took 26 s on every disk, while its other requests were served. A request with a wait of 3.5 s had no answer 15 s after that.

## Cause

The host aborted the write, but a block device keeps it. The next pulse showed that the disks take writes, so they counted as usable. A request is refused while its host's record waits for a drain check,
but that held only once the write had returned.

## Fix

A write that has been aborted and has not returned counts too.

## Cost

None.
