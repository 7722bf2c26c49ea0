# K256. A daemon that crashes just after finding its writes lost forgets it

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoreSigns.IncludeALossThatTheLastDaemonFound` in `tools/sim/stories/restore_signs_test.cc`
- **Found by:** a tester of trust and restores, who wrote none of the code

## How it showed

The rival was killed as it logged that the disks had lost writes. Its successor showed them as `ok`, and was granted a held lease.

## Cause

New pulses covered up the loss before the stale marks had landed, and the duty to post those was in no note.

## Fix

The finding is noted in the same commit that drops its evidence, and stays until a majority shows the mark. That also holds for a single disk. It is part of [the one wait](../one-probation.md).

## Cost

One more read of the marks for each loss.
