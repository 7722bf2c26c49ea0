# S902. A certain fence reset a boot that joined after it began

- **Status:** fixed
- **Rank:** 4
- **Test:** `CertainFences.ResetNoBootThatJoinedWhileTheyWaitedForADrain` in `tools/sim/stories/certain_fences_test.cc`
- **Found by:** a tester of `tenure fence --certain`, who wrote none of the code

## How it showed

A host had its verdict, and an array held writes. The command waited for the drain, and so did the host's next boot. That boot won the lease as the array resumed, and the command had it reset: 6 times of 6. It was never released.

## Cause

The command ordered the first live holder that a refusal named. If it began after the verdict, that was the new boot.

## Fix

It reads the table first, and orders only the boot that was live then.
