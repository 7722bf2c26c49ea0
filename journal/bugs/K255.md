# K255. After a restore, a host that boots or reloads does not drain the dead holder's array

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoreSigns.MakeANewcomerDrainAnArrayThatHoldsWrites`, `RestoreSigns.MakeTheNextDaemonDrainIt`, `RestoreSigns.MakeAHostThatTakesAVotersWordDrainIt` in `tools/sim/stories/restore_signs_test.cc`
- **Found by:** a tester of trust and restores, who wrote none of the code

## How it showed

The image's array held 20 writes of a holder that every disk had forgotten. A host that booted, or a rival that reloaded after its wait, was granted the lease, and the old writes landed among the new.

## Cause

A newcomer drained only the quick disks, and a running host's duty to drain was in no note. Nor did a peer's word pass that duty on.

## Fix

Every probation that outlasts a host leaves the same duty, for each disk. It is noted, and pulses carry it in five spare bits. It is part of [the one wait](../one-probation.md).

## Cost

After a power loss, an array that holds writes or hangs before its first drain check holds up new names on it, and those with no named image disks. It always held up the dead hosts' leases. See [U20](U20.md).
