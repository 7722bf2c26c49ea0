# R400. A guest that is stopped while its host is cut off is restarted as lost

- **Status:** no fix possible
- **Rank:** 3
- **Test:** `UntoldStop.LeavesNoGuestListed` in `tools/sim/open_bugs/untold_changes_test.cc`
- **Found by:** a reader who compared the manual with the ledger, as part of [K104](K104.md)
- **Known issue:** A guest that is stopped or paused after its host has lost most disks, and before that host is reset, is started elsewhere. Stop it again there.

## How it showed

The manual admits it.

## Cause

The host reaches no disk between the stop and its reset.

## Fix

None is possible. Hosts talk only through the disks, which look the same whether the guest was stopped or ran until the reset. The second must come back in about a minute, and the host may never return to say which it was.

A second reader checked this, and it holds, but for more than the cause says. A host that still has a minority of disks does not tell those either. It would not help: any majority must be enough to restart a guest, and the other disks look the same.
It would also harm, since guests that stop for want of their arrays would leave the list.

## Cost

None.
