# R803. On slow arrays, a fenced host's leases move only after a fence time

- **Status:** open
- **Rank:** 4
- **Test:** `SlowOrders.LetAFencedHostsLeaseMoveWithinTenSeconds`, `ManyOrders.LetEachHostsLeaseMoveWithinTenSeconds` in `tools/sim/open_bugs/slow_orders_test.cc`
- **Found by:** a second reader of the changed tests, who wrote none of the code
- **Known issue:** On arrays that take 2 s for a request, `tenure fence` resets the host, but its leases move after about 40 s, and not within 10. Just after the operator's host has lost an array, it can take 25 s. Commands that run together wait their turns, so the last of ten takes about 16 s.

## How it showed

[K506](K506.md) admitted it. Promise F13 has no exception for slow arrays.

## Cause

The host is reset before it can state its short span. And the marks have room for one order, so those of [T863](T863.md) go one at a time.

## Fix

None was tried. Even with that span, the round trips of an order, a drain and a ballot would pass 10 s.

## Cost

None.
