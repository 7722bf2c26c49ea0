# K257. Probation waits for no saved record

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoreSigns.KeepANewcomerWaitingForTheRecordThatAPulseNames` in `tools/sim/stories/restore_signs_test.cc`
- **Found by:** a tester of trust and restores, who wrote none of the code

## How it showed

After a restore of every disk, the holder could write only its pulses. A host that booted was granted its lease after 38 s, and both ran on.

## Cause

Probation took a host that had renewed for one that had written its record again.

## Fix

It now ends as check-ins did, by waiting for the record that each pulse names. It is part of [the one wait](../one-probation.md).

## Cost

That reads every ring. In a fleet of over 256 IDs only the lowest 15 do so at once, and the rest hear of it a renewal or two later.
