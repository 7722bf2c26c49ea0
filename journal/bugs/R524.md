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

G6b's attempt waited only for peers that were known to lack a disk, and so missed those that had just lost one.

In a second attempt, a host that lacked any disk waited after each claim for two more pulses or a verdict of every peer, and for the records that they named. The story passed. But with one of three arrays down:

| Six hosts | Without it | With it |
| --- | --- | --- |
| A free lease | 2 ms | 2.5 s |
| The same, just after any host has died | 2 ms | 36.3 s |
| A failover | 37.4 s | 37.9 s |
| The same, if a second host dies 34 s after the first | 37.4 s | 70.4 s |

The last row misses the brief's minute, on disks that are honest. It cannot be helped, as the rival reads the same if that second host has won the lease, lost its claim in a rollback, and is riding out a cut. So the attempt was undone.

A third attempt lets claims ripen for 3 s, and waits for no peer. Its model holds and the story passes, but hosts that wait for one image then livelock while an array is down. [Its entry](../ripening.md) has the patch, and what is left to do.

## Cost

None.
