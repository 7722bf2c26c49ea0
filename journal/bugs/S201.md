# S201. With the cache, a silent rollback hid a dead holder that the rival had seen

- **Status:** fixed
- **Rank:** 1
- **Test:** `UnseenRollback.OfAPageDoesNotHideADeadHolderThatTheRivalHasSeen` in `tools/sim/stories/disks_that_forget_test.cc`
- **Found by:** `scripts/test-cached`, once its stories waited for the cache to be in use

## How it showed

A holder reaches disks A and B, and the rival B and C. The holder dies with a write in flight, and B is rolled back with no broken connection. The rival was granted the lease 1.4 s before that write had to have ended, on 1 seed of 8.

## Cause

A record that the board tells of and the rival cannot read is *hidden*, and every grant waits for its host's drain. But this rival had read the record before it was lost, so it was not hidden.
With the table, the remembered record then makes its host a suspect. With the cache only the pages on the disks named suspects, and B had lost the page.

## Fix

A search of the cache also suspects each dead host that has yet to drain, if its remembered filter has the lease.

## Cost

A pass over the roster in each such search. It was not timed.
