# G1. The drain check passes under a backlog that stock iSCSI allows

- **Status:** fixed
- **Rank:** 1
- **Test:** `Drains.ACheckOutlastsAHostsBacklogOnAnArrayThatServesHostsByTurns` in `tools/sim/stories/backlogs_test.cc`; `DrainCheck.OutlastsTwoSessionsOfWritesInAQueueThatServesHostsByTurns`, `DrainCheck.CountsOnlyTheTimeInWhichAnArrayThatKeepsStallingWorks` in `src/protocol/io/drain_check_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A dead host had left 256 writes in an array that serves hosts by turns, and the check passed with 106 still queued.
On a model of an array that stalls for 3 s after each 0.1 s of work, it passed too soon in 10 of 10 trials.

## Cause

A check needed only 150 probes. And time in which the array served nothing counted towards `drain`.

## Fix

A check for another host's writes needs 257 probes, in rounds of 33. A round that takes over 0.5 s, and 32 times as long as one near it, has met a stall, and does not count towards `drain`.
Image writes can now take time in the simulator's arrays, so that a story can show a backlog.

The review's test now passes, and the unit tests fail under the mutations `drain-outlasts-two-sessions` and `stalls-do-not-count`.
Longer queues are [W17](W17.md), and a write that is held for longer than `drain` is [G6a](G6a.md).

## Cost

Each takeover sends at least 107 more probes to each image disk. On an array that keeps stalling, it waits until that has worked for a whole `drain`: see [T32](T32.md).
