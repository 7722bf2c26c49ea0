# S501. `tenure guests` leaves out the guests of a host that has outlived a verdict on its epoch

- **Status:** fixed
- **Rank:** 3
- **Test:** `LostAndOutranked.ItsGuestsAreListedAsRunning` in `tools/sim/stories/lost_leases_test.cc`
- **Found by:** reading the census beside the list of lost leases, before any release had it

## How it showed

After most disks were restored, a host that had claimed its ID blind ran on under an epoch that had a verdict. Its guest was in no list.

## Cause

The census took a will for live only by its epoch. The list of lost leases also asks whether such a host may still run, and so left the will out too.

## Fix

The census asks the same. If that host gets its own verdict between the two parts of one list, that list still lacks its guests.
