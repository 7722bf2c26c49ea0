# C1. While a disk is down, one bad record of an ID that has no verdict holds up every acquire

- **Status:** fixed
- **Rank:** 3
- **Test:** `BadRecords.OfAHostThatHasJustDiedHoldUpNoAcquire`, `BadRecordsOfTheDead.DelayNoFailoverAndHoldUpNoUnmappedLease`, `BadRecordsOfTheDead.HideNoLastGrant` in `tools/sim/stories/dead_records_test.cc`; `BadRecords.OfAnIdThatNobodyWonHoldUpNoAcquire` in `tools/sim/stories/unwon_records_test.cc`
- **Found by:** CI

## How it showed

`test_unreadable_sectors_are_mended_or_shown_and_stop_nothing` failed in 2 of about 50 runs. Two hosts both lost their first claim, one disk stopped, and the record of the
ID that neither held was unreadable on another. The test was then changed to join one host at a time, and the failure put down to [H39](H39.md). It is another bug: no pulse is bad.

The first story waited for 10 minutes in vain with each of 12 seeds, with `default` and `fast` timers, and with the door closed on two disks or three. With the door open it is granted.

## Cause

`is_harmless` passes over a record that too few disks prove only if its ID's newest epoch has a verdict. `heard_of` counts a disk towards a verdict only if the record
is intact there, since the verdict says how high a generation the record may hide. Each waits for the other, and nobody is left to write the record again.

## Fix

An ID whose holder never pulsed has granted nothing in that epoch, so its verdict needs no record. That closes the case that CI met.

For a dead host, the judge reads the area on the disk whose record is bad, since every claim is written there too. If nothing in it is newer than the good record, that record lacks no grant, and the failover is on time.
Otherwise the verdict names a generation above all in the area. The record then counts as hidden, so each grant waits for a drain check of its image disks.

A bound from the clock was the other option. It would have hidden the record every time, and the dead host's clock may have leapt.

## Cost

None. Acquires still wait for the verdict: [R241](R241.md).
