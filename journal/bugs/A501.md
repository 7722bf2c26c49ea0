# A501. A host that lacks a disk gets no grant, for good, if a sweep's note reached only that disk

- **Status:** fixed
- **Rank:** 3
- **Test:** `SweepNotes.ReachAHostThatLacksTheOnlyDiskThatTookOne` in `tools/sim/stories/sweep_notes_test.cc`
- **Found by:** an audit of 0.5.0, which ran the stories on other seeds

## How it showed

`LostLeases.AGrantWaitsForTheSweepSoThatItsHostMayDie` got no grant in 4 minutes on 2 seeds of 40. It was not [T425](T425.md): the sweep had ended a minute earlier.

## Cause

A sweep counted as done once any one disk had taken its note. Two disks had refused the sweeper's last note a second before, so that sector could not yet be written again there, and only the third took it.
The host that asked lacked just that disk. It waited for a note that nobody would write again.

## Fix

A sweep is done only when its note is on a majority, or on every disk that it swept. Its writer and every host that would rely on it ask the same function, so a sweeper that dies between two of the writes is covered too.

## Cost

While two disks refuse that sector, the sweep is repeated every 20 s.
