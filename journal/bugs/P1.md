# P1. A silent rollback gives a second grant, though the third disk would show the first

- **Status:** fixed
- **Rank:** 1
- **Test:** `EveryDisk.ABallotReadsTheDiskThatStillHasTheGrant`, `EveryDisk.AGrantWaitsForEachDiskThatAnswers`, `EveryDisk.ADiskThatFallsSilentCostsAHostOneWait` in `tools/sim/stories/every_disk_test.cc`
- **Found by:** the history does not say

## How it showed

A holder that was cut from C took a lease on A and B. A was restored in place, and no connection broke. A rival that reached all three disks
was granted the lease too. The first two tests failed before the fix.

## Cause

A ballot read only its quickest majority. It asked a third disk only about a host whose record said that it had lost one, which took 3 s of
silence and could be rolled back too.

## Fix

A ballot writes to every disk that keeps up, and then reads every such disk in one round, even one that has no vote. So does the look at an
ID's doors. A verdict hears every disk that answers [in time](T4.md). Second opinions are gone.

The wait for a disk beyond the majority is bounded at 1.5 s, and a disk that is silent, crowded or [too slow](T5.md) is passed over. Waiting
without a bound would put every acquire and takeover at the pace of one sick array. What is left is [G6b](G6b.md).

## Cost

Each ballot reads three tables and not two, and goes at the pace of the slowest disk that keeps up. An array that falls silent costs each
host one wait of 1.5 s. Overloaded arrays reach their limit sooner.

No format changes. A daemon of 0.2.0 still reads only a majority, so the gap closes as each host is upgraded. Upgraded hosts no longer
rewrite their record only to say that they miss a disk, so until then such a daemon asks for fewer second opinions.
