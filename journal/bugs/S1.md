# S1. A host starts on disks that were all restored, under a running holder, to when no host ran

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `RestoredTogether.AHolderThatNoCopyShowsKeepsItsLease` in `tools/sim/open_bugs/restored_together_test.cc`
- **Found by:** the fix of K6
- **Known issue:** If the only disk, or a majority, is restored while hosts run, to a copy from when none ran, a host that starts just then can be granted a held lease. Stop every host first, and run `tenure maintain` before they start again.

## How it showed

In the simulator, the disks are restored to how `tenure format` left them. A rival starts before the holder has reconnected, joins, and is granted its lease.

## Why no fix is possible

Take a second run, in which the cluster has just been formatted and no host has started. The rival reads the same in both until the holder reconnects, which can take until its expiry.
In the second run, promise A6 has it join within 5 s and A1 has it granted a free lease. So it is in the first. Only a wait of a fence time at every cluster's first join would tell them apart.

Likewise, a host that took an offer and died leaves no trace if every disk loses that. The next presenter reads what it would if nobody had come, and must win. All this breaks the Minority assumption.

## Checked

A language model that wrote none of this found that the argument holds for copies that show no running host. It rests on A6: a wait of a fence time at a fleet's first join would close the gap, and break that promise.
Two cases with three or five disks were listed here, and no promise forces them. They are now [Q1](Q1.md).

## Cost

None.
