# X90. A refused request can take a lost lease that has no definition off the list

- **Status:** fixed
- **Rank:** 3
- **Test:** `LateReceipt.OfARequestThatWasRefusedLeavesALeaseWithNoDefinitionListed`, `LateReceipt.OfAWinnerThatDiesDuringTheDrainLeavesTheLeaseListed` in `tools/sim/stories/late_receipts_test.cc`
- **Found by:** the fix of [T331](T331.md)

## How it showed

By reading: the lease left the list, though nobody had been granted it.

## Cause

Its receipt came before its grant, and is final on any one disk. On slow disks it came a whole drain before.

## Options

| Option | It costs |
| --- | --- |
| Take the receipt back after a refusal | Nothing, unless the refused host is then reset, which is likely. |
| Put the trial in the receipt's sector | A late write of it wipes out the next holder's receipt. |
| A second sector for every item | Half of a will's room. A host with 2,000 leases would have 850 missing after each death. |
| **A second sector, which a full will takes back** | One more write for each takeover, after its grant. [Z20](Z20.md) is left. |

## Fix

The last. A grant writes such a trial with no read, so it waits no longer than before.
