# T23. A host whose reads fail keeps its claim, and stops failovers

- **Status:** fixed
- **Rank:** 3
- **Test:** `HostThatCannotRead.WithdrawsItsClaimUntilItCan`, `HostThatCannotRead.LeavesItsPlaceInLine` in `tools/sim/stories/lame_ballots_test.cc`
- **Found by:** tests of the core

## How it showed

One host's reads of two arrays failed or hung, either all or only the large ones, and its writes worked. It asked for a free lease, and no healthy
host was then granted it. When it raced for a dead host's 40 leases, 7 had not moved after five fence times.

## Cause

It renewed, so no verdict ended its claim, whose read was retried without limit. The fix of [M5](M5.md) withdrew claims only while a majority answered
and was not trusted.

## Fix

A host also withdraws its claims and places in line if it has renewed while too few disks answer its reads, or while a read of the table has
gone on for 2 s and 200 round trips. It claims again once that read has ended, and meanwhile a wait that ends there is told why. The claim's story
failed without the fix, and the line's in an earlier form. On real processes the peer is granted in all three variants, and all 40 leases move.

## Cost

Such a host still holds a lease up for a renewal interval and about 4 s, or longer on slow disks.

## A failure in CI

`test_a_rival_that_sees_only_b_and_c_is_refused` was once told that its reads hang, just after a repaired disk had caught up. The read that had waited for that disk
had yet to end. A request now gives such a read 3 s past its deadline, as it does any other attempt.
