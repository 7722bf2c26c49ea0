# T601. A silent rollback is never caught if the host is granted a lease just after it

- **Status:** fixed
- **Rank:** 2
- **Test:** `LastPulses.ShowARollbackThoughAGrantFollowsIt` in `tools/sim/stories/last_pulses_test.cc`
- **Found by:** a tester of the core, who wrote none of the code

## How it showed

A lock disk was overwritten with its contents of 0.3 s before, and the host then took a lease. 15 s later the disk was still `ok`.

## Cause

[X91](X91.md)'s fix read a changed record back in place of a pulse. A record that is written after the loss shows nothing, and the lost pulse was overwritten unread.

## Fix

Every pulse is read back again. The second read of a changed record comes beside it, unless the host has no claim or grant.

## Cost

One more read from each disk after a change of the record.
