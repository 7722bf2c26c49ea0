# R320. Long after two restores, a new daemon can take both disks for snapshots, and its host is reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `OldRestores.MakeNoDiskLookUnsharedToANewDaemon` in `tools/sim/stories/old_restores_test.cc`
- **Found by:** the soak

## How it showed

A daemon resumed while one array was empty. It called both others `unshared` for 37 s, so none of its renewals counted.

## Cause

Each of them had lost the last pulse of some dead host, minutes before. The daemon saw those pulses before their verdicts.
Its next read brought the verdicts, but it marked the disks all the same. It looked again only after a read of every pulse, which gave way to other work.
That last step is from reading the code: the story shows the false marks, but no reset.

## Fix

A host that has its verdict makes no disk unshared, and a verdict ends that long read.

## Cost

None.
