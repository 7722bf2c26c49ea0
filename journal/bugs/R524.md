# R524. One silent rollback of the only disk that two hosts share hides a grant

- **Status:** fixed
- **Rank:** 2
- **Test:** `RipeClaims.OutliveARollbackOfTheOnlySharedDisk`, `RipeClaims.OutliveARollbackWhileTheRivalIsFrozen` in `tools/sim/stories/ripening_test.cc`; `test_a_grant_outlives_a_rollback_of_the_only_shared_disk` in `tests/test_ripening.py`
- **Found by:** a check of G6b's proof against the brief

## How it showed

A holder reaches A and B, and a rival A and C. A goes back to before the grant with no connection broken, and the rival is granted the lease too.

## Cause

The rival asks before the holder has found its claim lost, which takes a second. [G6b](G6b.md) called that forced, but only the manual's 100 ms for a grant forced it.

## Fix

A first attempt waited only for peers that were known to lack a disk, and so missed those that had just lost one. A second waited for two pulses or a verdict of every peer.
With one array down, a free lease then took 36.3 s after any death, and a failover 70.4 s if a second host died.

Now a claim that wins on a bare majority ripens: its host runs the ballot again 3 s later. A rollback that erases both claims also erases a pulse of the rival's, which the rival reads back.
[The design](../ripening.md) has the rules, the options that failed and the measurements.

[S180](S180.md) and [S181](S181.md) were left out, and are fixed too. What remains is a holder or a rival that runs release 0.4.1.

## Cost

For about 6 s after a host loses one of three disks, each of its grants takes 3 s. So it does while any host is also late, and a failover takes 1 to 3 s more. Promises A5, A9, A10, A11 and F1 say so. With every disk it costs nothing.
