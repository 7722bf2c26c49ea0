# K253. A host that boots after a restore ends a running rival's check-ins

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoreSigns.AreNotUndoneByANewcomer`, `RestoreSigns.AreNotUndoneByAPeerThatHasSeenNone` in `tools/sim/stories/restore_signs_test.cc`
- **Found by:** a tester of trust and restores, who wrote none of the code

## How it showed

A third host booted while the rival waited for a holder that was cut off. The rival was granted the lease 3 to 5 s later.

## Cause

A newcomer audits the disks and vouches for them, and any voucher ended the check-ins.

## Fix

A voucher says only that a disk is no worse than the others. Just a peer that votes ends the wait, and a newcomer audits no pages before it does. It is part of [the one wait](../one-probation.md).

## Cost

None.
