# W13. Under memory pressure, a host that renews on time is reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `FeederServerTest.FeedsWhileItsLoopWaitsForTheKernel` in `src/watchdog/feeder/feeder_server_test.cc`; `pressure` in `tools/qemu/endurance.py`
- **Found by:** the review of release 0.2.0

## How it showed

Once, in a guest on half a core under CPU, memory and I/O load. The daemon had renewed 2 s before the reset, but the feeder had missed 11 s of feeds.

## Cause

It was not seen again, so it is not known which of two causes it had. The feeder's answer to a renewal allocates a socket buffer, which can wait in direct reclaim
though the feeder's memory is locked. Or emulation stretched kernel code that cannot be preempted, which no program could help.

## Fix

A second thread of the feeder uses no socket, and makes any feed that is overdue, by the same rule. That removes the first cause.
The unit test holds the feeder's loop still, and fails under the mutation `feeds-do-not-wait-for-the-loop`.

## Cost

One more thread in the feeder.
