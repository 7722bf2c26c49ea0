# U3. An array's drain is waived while hosts reach it

- **Status:** fixed
- **Rank:** 1
- **Test:** `GoneGuard.TheWaiverOfAHostThatIsCutOffHoldsForNoOther` in `tools/sim/stories/gone_guard_test.cc`; `test_an_array_whose_disk_missed_it_is_not_declared_gone_while_it_answers` in `tests/test_upgrade.py`
- **Found by:** the history does not say

## How it showed

An array that was declared gone came back for every host but one, and a host that reached it was granted a dead holder's
lease with no drain. Also, `disk gone` succeeded on a host that read the array's disk of format 1. The reproducers
failed without the fix. [L6](L6.md) has the third case.

## Cause

The host that was cut off posted its waiver on the board as a finished drain. And only a disk with this cluster's format
2 header counted as reached.

## Fix

A waiver stays on its host. Only real checks are posted, kept across a restart, or allowed to end the duty that an ID's
next holder inherits. While a disk is gone, hosts do not believe the board about it, as a peer that runs 0.2.0 still
posts its waiver. Any disk that answers counts as reached.

A daemon of 0.2.0 keeps its own faults: it believes such a post, and drops the inherited duty on its waiver.

## Cost

While anything answers at a gone disk's address, a blank LUN included, dead holders' leases on that array wait for its
repair. While an array is gone, reused IDs keep their predecessors' filters, as they do while it is down.
