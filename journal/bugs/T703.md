# T703. With a long `--drain`, a reload leaves the daemon deaf for a minute, and `--notice` jobs are killed

- **Status:** fixed
- **Rank:** 3
- **Test:** `SpentRings.ShutNoClientOutForALongDrain`, `SpentRings.ShutNoClientOutForGoodIfTheDisksNeverDrain` in `tools/sim/stories/spent_rings_test.cc`
- **Found by:** a tester of the fixes to fencing, who wrote none of the code

## How it showed

With `--drain 60`, write errors had cost a host three slots. After `tenure restart` no client was answered, and a job's notice ran out on a healthy host.

## Cause

The fix of [K302](K302.md) held clients for a whole drain, which can outlast the expiry, and took slots that errors had cost for a sign of crashes.

## Fix

Clients wait only after a crash, for at most half the expiry, and not at all if the drain is longer than that.

## Cost

With such a drain, or disks as slow, a client that can crash the daemon can still get the host reset: see [R300](R300.md).
