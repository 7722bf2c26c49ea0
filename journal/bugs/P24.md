# P24. With short timers, a host takes twice as long as in 0.3.0 to notice snapshots

- **Status:** fixed
- **Rank:** 4
- **Test:** `YoungSnapshots.AreNoticedAfterFourSecondsThoughTheDisksWereSlowLately`, `YoungSnapshots.AreNoticedAfterTwoRenewalsOfTheOnlyPeer` in `tools/sim/stories/young_snapshots_test.cc`
- **Found by:** a check of the promises

## How it showed

`scripts/test-blackbox --seed 93202 --hosts 6 --disks 5 --timers fast` broke `unshared`. A host booted on copies of three disks, 45 s after every array had been slow, and granted seven leases when they were 4 s old.
It noticed within two more seconds. No lease had two holders.

## Cause

A host notices a snapshot when a peer's pulse in the first slot of a real disk names an earlier one that the snapshot lacks. Only every other pulse goes there, so that takes up to four renewals, where it took two.
Hosts were still renewing every 2 s, as on slow disks.

## Fix

A pulse also names the disks that acknowledged the one before it, in whichever slot, and a joiner reads the second slot of up to 32 peers. So a snapshot shows after two renewals, at any pace.
Renewing more often on slow disks, or copying each pulse to the first slot, would have doubled the writes on a narrow array.

## Cost

One byte in a pulse, and one small read in a join.
