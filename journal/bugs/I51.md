# I51. Rescues of one lease that queue on a host each wait 12 s past their deadline

- **Status:** fixed
- **Rank:** 3
- **Test:** `Rescues.ThoseThatQueueDoNotEachWaitForTheListInTurn` in `tools/sim/stories/rescues_test.cc`
- **Found by:** a seed with guests

## How it showed

A seed's rescues were answered long after their deadlines.

## Cause

The patience with a list that cannot be read counted from each request's own turn.

## Fix

It counts from when the lease's first request began to wait.
