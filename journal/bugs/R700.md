# R700. Two seconds of write errors on a slow array can reset a host

- **Status:** fixed
- **Rank:** 4
- **Test:** `LinkTest.AnAbortedReadKeepsItsRoomOnASlowDiskUntilALaterRequestIsAnswered` in `src/protocol/io/link_test.cc`
- **Found by:** the seeds

## How it showed

In seed 2433 with `--luns`, an array that served hosts by turns gave each 16 KiB/s. After 2 s of write errors, one host's next pulse stood in its queue for about 30 s, and the host expired.

## Cause

Each failed write aborts all that is in flight. The aborted reads ended at once and left the window, though the array still had them queued. So each retry of the pulse let in more reads,
over 500 sectors in all, behind the wide window that the host had just filled with urgent work.

## Fix

On a slow disk, an aborted read keeps its room until a later request is answered, or until it is overdue.
Of 3,500 seeds that were all made sickly, two reset a host before, and none after.

## Cost

After an abort on a slow disk, other work there can wait one more round trip. Pulses do not wait.
