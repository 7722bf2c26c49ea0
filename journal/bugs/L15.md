# L15. A reader waits for the verdict on a host that has no share

- **Status:** fixed
- **Rank:** 4
- **Test:** `ReadersPastAWriter.AwaitNoVerdictOnASilentHostThatHasNoShare` in `tools/sim/stories/readers_past_a_writer_test.cc`
- **Found by:** the seeds

## How it showed

Seed 11397, under a first form of [T64](T64.md)'s fix: "a writer is starved". Three readers waited 5.5 s for a free lease, and the writer stood behind one of them on its own host.
In the story, a reader is told that a host which never asked for the lease "is taking it".

## Cause

A reader waits for the verdict on an expired host whose filter shows a share of the lease. It did not read that host's area, and a filter also matches for the ID's earlier holders, or by chance.

## Fix

It reads the area, and passes a host that has no entry for the lease, as a writer does. The earlier holders are drained for as before.

## Cost

One read for each such host.
