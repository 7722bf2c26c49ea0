# C1. While a disk is down, one bad record of an ID that has no verdict holds up every acquire

- **Status:** open
- **Rank:** 3
- **Test:** `BadRecords.OfAHostThatHasJustDiedHoldUpNoAcquire` in `tools/sim/open_bugs/bad_records_test.cc`; `BadRecords.OfAnIdThatNobodyWonHoldUpNoAcquire` in `tools/sim/stories/unwon_records_test.cc`
- **Found by:** CI
- **Known issue:** While only a bare majority of the disks answers, a bad sector in the record of a host that has just died holds up every acquire. The refusal names the ID. Bring a disk back.

## How it showed

`test_unreadable_sectors_are_mended_or_shown_and_stop_nothing` failed in 2 of about 50 runs. Two hosts both lost their first claim, one disk stopped, and the record of the
ID that neither held was unreadable on another. The test was then changed to join one host at a time, and the failure put down to [H39](H39.md). It is another bug: no pulse is bad.

The first story waited for 10 minutes in vain with each of 12 seeds, with `default` and `fast` timers, and with the door closed on two disks or three. With the door open it is granted.

## Cause

`is_harmless` passes over a record that too few disks prove only if its ID's newest epoch has a verdict. `heard_of` counts a disk towards a verdict only if the record
is intact there, since the verdict says how high a generation the record may hide. Each waits for the other, and nobody is left to write the record again.

## Options

An ID whose holder never pulsed has granted nothing in that epoch, so its verdict now needs no record. That closes the case that CI met.

For a dead host, the generation could be bounded by the clock. But that host's clock may have leapt since its last pulse, so this would risk a lower generation to end a wait. A host could be made to pulse after each leap before it grants, which release 0.4 does not do.
That was not built. The record would then count as hidden, so each grant would wait for a drain check of the missing disk, and leases with default image disks would gain nothing.
