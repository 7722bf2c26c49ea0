# W16. A write lands on another LUN that has just been given its disk's number

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `MovedLuns.AWriteThatIsOnItsWayMissesTheOtherLun` in `tools/sim/open_bugs/moved_luns_test.cc`; `lun_moves_under_a_path` in `tools/san/wrong_luns.py`
- **Found by:** the check of the manual's limits
- **Known issue:** If an array gives a lock LUN's number to another LUN and no path fails in between, each host can damage some sectors of that LUN until its next read, within 10 s. After you unmap a lock LUN, wait until every host shows the disk as unreachable before you use its number again.

## How it showed

In the simulator, the number moves while a host's write is on its way, and that write changes the other LUN.

## Cause

A write names its LUN only by a number, which the array resolves when the write arrives.

## Why no fix is possible

Whatever a host has read, the number can move after its last answer and before its next write arrives. That run and one in which nothing moves are the same to the host until it has sent the write, and in the second it
must send it, or it could never renew. Only a command that compares and writes in one step could refuse, and Tenure's hosts only read and write sectors.

[W15](W15.md) ends the writes at the host's next read of the disk, which is at most a renewal away. Reading before every write would shorten that, but not to nothing.

## Cost

None.
