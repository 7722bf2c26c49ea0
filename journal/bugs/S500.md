# S500. A libvirt guest with no definition is not counted as down among over 2,000 lost leases

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_it_counts_among_thousands_of_lost_locks` in `tests/test_guests_down.py`
- **Found by:** reading [K622](K622.md)'s fix

## How it showed

A host died with 2,100 locks and one guest that had no definition. `tenure_guests_down` stayed 0. The status of a fleet of over 16 hosts takes the same count, and would have said `healthy`.

## Cause

Past 2,000 lost leases, the count was that of the estates' definitions.

## Fix

If that count is none, a status lists the guests, which reads no slot of any other lease. A scrape does so with a chance of 2,000 in the number of leases, and otherwise leaves the metric out. The alert takes the highest value of any host.
