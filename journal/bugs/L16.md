# L16. `tenure run --offer` gives up on offers that were taken, or that still had time

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_giver_of_many_leases_sees_them_all_taken`, `test_a_giver_keeps_its_offers_if_its_host_can_watch_no_more` in `tests/test_watches.py`
- **Found by:** trying the limit on watches

## How it showed

All of 1,500 offers were taken within seconds. The giver ran for its whole 120 s, said that the 1,181st "was not seen to be taken", and exited with 75.
On a host that already watched 1,024 names, the giver released its leases at once, and the taker was told that they had moved on.

## Cause

It watched its leases one after another, and each watch needs a fresh read, of which a host makes ten a second. It took a refused watch for the end of the offer.

## Fix

After each watch, one `who_holds` strikes off all that have been taken. If a watch is refused, it does that once a second until the offer's time is up.

## Cost

A run that offers several leases reads the table once more for each watch.
