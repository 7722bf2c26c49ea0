# T724. A host that leaves as restored disks return spares a newcomer its probation

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoreSigns.AreNotUndoneByAHostThatLeaves` in `tools/sim/stories/restore_signs_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

The only host that the copies showed was told to leave just before the restored arrays returned. A host that booted 3 s later was granted a lease over 20 s before its holder's expiry, in 3 of 17 rounds.

## Cause

The leaver wrote that it had left before its stale marks had landed. The disks then showed no running host and no loss, as in [S1](S1.md).

## Fix

A host that suspects a restore first waits a second, to read its last pulse back. If it has found by then that the copies may lack whole hosts, or a sign comes as it signs off, the host stops without saying so, and newcomers must outlast it.

## Cost

Such a leave takes a second more, and the host may be shown as dead.
