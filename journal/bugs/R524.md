# R524. One silent rollback of the only disk that two hosts share hides a grant

- **Status:** open
- **Rank:** 2
- **Test:** `LyingDisks.AGrantOutlivesARollbackOfTheOnlySharedDisk` in `tools/sim/open_bugs/lying_disks_test.cc`
- **Found by:** a check of G6b's proof against the brief
- **Known issue:** A lease can be granted twice if, just before the second grant, the only disk that two hosts share loses acknowledged writes with no connection broken. Mend lost paths promptly.

## How it showed

A holder reaches A and B, and a rival A and C. A goes back to before the grant with no connection broken, and the rival is granted the lease too.

## Cause

The rival asks before the holder has found its claim lost, which takes a second. [G6b](G6b.md) called that forced, but only the manual's 100 ms for a grant forces it.

## Fix

G6b's attempt waited only for peers that were known to lack a disk, and so missed those that had just lost one. Left to try: a host that lacks any disk waits, before each grant, for two more pulses or a verdict of every peer.

## Cost

With one array down, every grant would take seconds, and a fence time after any death.
