# T802. A host that leaves during a long stall is reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `LateLeaves.GetNoHostResetInAStall` in `tools/sim/stories/late_leaves_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

The arrays stalled, the last guest stopped, and `tenure leave` got the host reset 29 s later.

## Cause

Since [T787](T787.md) it waited until 3 s before its expiry. The sign-off took 2 s of those, and each try to end its writes was then too short to reach their abort. A leave that began so late had always done the same.

## Fix

Its waits and its sign-off end before the expiry, and a short try aborts halfway.

## Cost

None.
