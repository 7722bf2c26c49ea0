# S320. Hosts that wait for one image swap its parts until their waits end

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_waiters_for_one_image_take_turns_though_every_claim_ripens` in `tests/test_ripening.py`
- **Found by:** a tester, on real processes with an array down

## How it showed

With [claims that ripen](../ripening.md), 13 of 24 free images went to nobody for over 25 s, and 11 of 24 failovers did not come in 80 s. Arrays that take 200 ms showed the same with no ripening.

## Cause

An image is several leases. A waiter waited for the one in its way, tried the rest, and gave everything back if one was refused. Two waiters that had each won another part then swapped.
A random pause of up to 250 ms broke that tie only while a win took much less.

## Fix

All calls rank the parts alike. One that is refused a later part keeps its earlier ones while it waits, for up to 250 ms at first and 15 s more with each further try. One that is refused an earlier part gives way.
The pause between two calls that see each other's marks now grows with the time that a try takes.

To have all queue at the first part was not built: a call whose first part is free, and whose second has a holder, would take and release the first for its whole wait.

## Cost

A call that three holders in a row have refused may show as the holder of a part for some seconds.
