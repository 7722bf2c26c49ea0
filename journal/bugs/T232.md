# T232. Any user's share, or a request that fails, takes a lost guest off the list

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_reader_takes_no_guest_off_the_list` in `tests/test_lost.py`; `LostLeases.AShareLeavesItListed`, `LostLeases.ACallForAllOrNoneLeavesThemListedUntilItHasAll`, `LostLeases.ARequestWhoseWaitEndsAsItWritesTheReceiptIsGranted` in `tools/sim/stories/lost_leases_test.cc`
- **Found by:** tests of lost leases and `tenure-ha`

## How it showed

User 65534 took and released a share of a lost guest's lease. The guest left the list with its definition, although only root may forget one. A `tenure run` of two leases did the same, though it was refused because the other was busy.

## Cause

Every ballot that is won writes the receipt, unless it is a rescue's.

## Fix

A share writes no receipt. The grants of a call for all or none, and of an image's bundle, are *tentative*: they write their receipts, and enter their host's will, only once all are held.
A request that has begun to write a receipt no longer times out.

What remains is a client or a host that fails between the receipt and the answer. That cannot be told from one that fails just after the answer.

## Cost

On slow disks, a call for several lost leases writes its receipts after the drain, and not during it.
