# P24. With short timers, a host takes twice as long as in 0.3.0 to notice snapshots

- **Status:** open
- **Rank:** 4
- **Test:** `YoungSnapshots.AreNoticedAfterFourSecondsThoughTheDisksWereSlowLately` in `tools/sim/open_bugs/slow_snapshots_test.cc`
- **Found by:** a check of the promises
- **Known issue:** With the `fast` timers, within a minute of a spell of slow disks, a host that boots on snapshots with no WWID can grant through them until they are 8 s old, and not 4 s. Its ballots still read the real disks that answer. Let no host reach a copy of a lock disk.

## How it showed

`scripts/test-blackbox --seed 93202 --hosts 6 --disks 5 --timers fast` broke `unshared`. A host booted on copies of three disks, 45 s after every array had been slow, and granted seven leases when they were 4 s old.
It noticed within two more seconds. No lease had two holders.

## Cause

A host notices a snapshot when a peer's pulse in the first slot of a real disk names an earlier one that the snapshot lacks. Only every other pulse goes there, so that takes up to four renewals, where it took two.
Hosts were still renewing every 2 s, as on slow disks.

Release 0.3.0 promised two renewals: 4 s with `fast`, and 2 s with `--renew 1`, which is now 4 s. With the `default` timers it was 20 s, which is now the worst case.
The black-box trap still waits for two renewals and a reboot, so it can break on quick disks too, if every peer renews at the same phase.

## Options

- Let `fast` renew every second on slow disks too. That doubles its pulses on a narrow array.
- On slow disks, send every pulse to the first slot and then copy it, as with rare renewals. That doubles the writes too.
