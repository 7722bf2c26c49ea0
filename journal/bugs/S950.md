# S950. With an array down, a dead host never gets its verdict if its judges restart after its expiry

- **Status:** fixed
- **Rank:** 3
- **Test:** `LongWaits.ForAVerdictOutlastTheJudgesDaemon` in `tools/sim/stories/returns_test.cc`
- **Found by:** a tester of [S180](S180.md)'s fix, before it was merged

## How it showed

The dead host had lacked another disk, or ran 0.4.1. Its judges reloaded during their longer wait, and its leases stayed held until the array was back.

## Cause

That wait counts from the read that proved the expiry. The notebook kept the proof but not its time, so the verdict was always a fence time away, and no further read was due.

## Fix

The notebook keeps the time. While it is unknown, as after a late pulse, a read is due at once.

## Cost

None.
