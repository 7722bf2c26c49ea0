# K716. Daemons write to a replaced LUN, though it now holds a file system

- **Status:** fixed
- **Rank:** 2
- **Test:** `RetiredDisk.IsNotWrittenAgainOrOnceItHasOtherData` in `tools/sim/stories/replacement_plans_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

`mkfs.ext4` on the old LUN left Tenure's header in place. Each start of a daemon then overwrote two sectors of the file system.

## Cause

The host that tells a retired disk went by the header alone, and forgot at each start that it had told it.

## Fix

It writes nothing to a disk that has been told, or that starts with other data. That costs three reads of a retired disk at a daemon's start.
