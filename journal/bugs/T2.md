# T2. `disk repair` needs no `--vacated` if the old LUN is foreign

- **Status:** fixed
- **Rank:** 1
- **Test:** `Repair.IsRefusedWhileHostsReachAnOldLunThatIsForeignToThem` in `tools/sim/stories/repairs_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

A LUN shrank, or was restored from before a maintenance, while its array ran with a held lease's image. A host with a new address
repaired the disk with no refusal, and a dead holder's write later landed after the takeover.

## Cause

The guard asked which hosts used the old disk, and none uses a foreign one.

## Fix

As [G6c](G6c.md): at a new address the repair no longer goes by what other hosts use.

## Cost

As G6c.
