# W16. A write lands on another LUN that has just been given its disk's number

- **Status:** open
- **Rank:** 2
- **Test:** `MovedLuns.AWriteThatIsOnItsWayMissesTheOtherLun`, `MovedLuns.AClaimThatIsBegunASecondLaterMissesTheOtherLun` in `tools/sim/open_bugs/moved_luns_test.cc`; `lun_moves_under_a_path` in `tools/san/wrong_luns.py`
- **Found by:** the check of the manual's limits
- **Known issue:** If an array gives a lock LUN's number to another LUN and no path fails in between, each host can damage some sectors of that LUN until its next read, within 10 s. After you unmap a lock LUN, wait until every host shows the disk as unreachable before you use its number again.

## How it showed

In the simulator, the number moves while a host's write is on its way, and that write changes the other LUN.

## Cause

A write names its LUN only by a number, which the array resolves when the write arrives.

## Why no whole fix is possible

Whatever a host has read, the number can move after its last answer and before its next write arrives. That run and one in which nothing moves are the same to the host until it has sent the write, and in the second it
must send it, or it could never renew. Only a command that compares and writes in one step could refuse, and Tenure's hosts only read and write sectors.

[W15](W15.md) ends the writes at the host's next read of the disk, which is at most a renewal away. Reading before every write would shorten that, but not to nothing.

A second reader, a language model that wrote none of this, checked the argument. It holds for a write that is already on its way, but not for one that is begun later.
In the simulator, a claim or a release damaged the other LUN in 19 of 20 phases if begun 50 ms after the move, and in 4 of 20 after 1 s.

**The fix left to try:** before any write, read the header again unless a sound sector came from that disk within the last few round trips. That leaves a window of milliseconds
in place of up to 10 s, and costs an idle host's acquire one more round trip.

## Cost

None.
