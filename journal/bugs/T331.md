# T331. A request that loses the disks as it writes a receipt is refused, and still takes a lost guest off the list

- **Status:** fixed
- **Rank:** 3
- **Test:** `LateReceipt.OfARequestThatWasRefusedLeavesTheGuestListed`, `LateReceipt.IsWrittenByTheNextDaemon` in `tools/sim/stories/late_receipts_test.cc`
- **Found by:** tests of [T232](T232.md)'s fix

## How it showed

The asker was cut off for 14 s as its receipt reached A. It was told that the list could not be written, and was not reset. The guest was never listed again.

## Cause

A receipt on any one disk is final, and a request must be answered (C7). The host cannot tell whether its receipt is on one disk or on none.

## Options

| Option | It costs |
| --- | --- |
| Never refuse once a receipt is sent | C7, in an outage of 30 s or if those sectors fail for good |
| Grant in the refusal's place, and let the release wait for the receipt | Q8, as a held lease is listed meanwhile. A new daemon must finish the receipt. |
| First write a mark that hides the item while its writer lives, and can be taken back | A new rule, and one more write for each takeover |

## Fix

The last, since a rescue's trial is such a mark. An ordinary grant of a lost guest writes one, and its receipt follows the grant. A release, an offer or a new definition waits for that receipt.
A lease that has had no definition has no sector for a trial: see [X90](X90.md).
