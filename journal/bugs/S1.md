# S1. A host starts on disks that were all restored under a running holder

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `RestoredTogether.AHolderThatNoCopyShowsKeepsItsLease` in `tools/sim/open_bugs/restored_together_test.cc`
- **Found by:** the fix of K6
- **Known issue:** If the only disk, or a majority, is restored while hosts run, a host that starts just then can be granted a held lease. With one disk that takes a copy from when no host ran. Stop every host first, and run `tenure maintain` before they start again.

## How it showed

In the simulator, the disks are restored to how `tenure format` left them. A rival starts before the holder has reconnected, joins, and is granted its lease.

## Why no fix is possible

Take a second run, in which the cluster has just been formatted and no host has started. The rival reads the same in both until the holder reconnects, which can take until its expiry.
In the second run, promise A6 has it join within 5 s and A1 has it granted a free lease. So it is in the first. Only a wait of a fence time at every cluster's first join would tell them apart.

With three or five disks two more cases are left by choice, and [K6](K6.md) has what closing them costs. A host that starts believes the copies even if they show hosts, until one of those has found its writes lost.
And a running host believes disks that are back within seconds, unless some host has lost a write of its own.
And a host that took an offer and died leaves no trace if every disk loses that, so the offer can be taken again. All of these break the Minority assumption.

## Cost

None.
