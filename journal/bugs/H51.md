# H51. While every disk is slow, a witness looks at the slowest too seldom

- **Status:** fixed
- **Rank:** 2
- **Test:** `TroubledWitness.KeepsLookingWhileEveryDiskIsSlow` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** a review of H37's fix

## How it showed

In [H37](H37.md)'s story, A and C take 0.4 to 4.8 s for a request, and B 3 s more. The rival was granted the lease in 2 of 12 runs.

## Cause

The look at the slow disk took turns with the lookout's other chores. It was also a hint, and hints give way to the takeover of the very host that seems dead.

## Fix

That look is a task of its own, and urgent. The other chores no longer wait for it. [Z10](Z10.md) is what remains.

## Cost

Those few reads do not give way on a slow disk.
