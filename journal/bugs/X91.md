# X91. A silent rollback can go unseen for two renewals, and not one

- **Status:** open
- **Rank:** 2
- **Test:** `LateReadBacks.ShowASilentRollbackWithinASecondInAnyPhase` in `tools/sim/open_bugs/late_read_backs_test.cc`
- **Found by:** a story that failed when its timing shifted
- **Known issue:** If the only disk that two hosts share loses writes with no connection broken, a held lease can be granted again for up to 2 s. Restore a lock disk only with its target offline.

## How it showed

`Pulses.ShowWithinASecondThatTheOnlySharedDiskHasLostAGrant` passes only by its seed. It failed on 12 of 201 others at `9e70fbb0`. The rollback breaks the Minority assumption, and [some window](G6b.md) must remain.

## Cause

A host reads back the slot that it is about to write, which has its pulse before last. So the loss of only its last pulse shows a renewal later.

## Options

Read back the last pulse as well. That is one more request a second from each host to each disk.
