# K501. With a long `--drain`, the loss of one array resets a host whose disks were all `ok`

- **Status:** fixed
- **Rank:** 4
- **Test:** `KeptMargins.AnHeirCallsNoDiskOkThatItCannotRenewOn` in `tools/sim/stories/kept_margins_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

A host rebooted while an array was down. The array returned, every host said `healthy`, and the stop of another array 5 s later reset that host.

## Cause

An ID's next holder may not write to a disk until that has drained for the last one. Neither its status nor its pulses said so.

## Fix

With a drain over 2 s, such a disk is `degraded` on that host, and its pulses say that it lacks the disk. So health and `can-stop` wait for the drain.

## Cost

The wait itself is needed for safety. An array that has returned is not whole again until it ends.
