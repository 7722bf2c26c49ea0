# P7. With one array down, names that nobody ever had are refused for good

- **Status:** fixed
- **Rank:** 3
- **Test:** `ReusedId.HoldsUpNoNameThatItsPredecessorNeverHad`, `ReusedId.HoldsUpNoLeaseWhoseImageWasOnAnotherArray`, `ReusedId.KeepsTheNamesThroughRestartsAndFurtherDeaths` in `tools/sim/stories/reused_ids_test.cc`
- **Found by:** the history does not say

## How it showed

With an array down, a host with 1,000 leases rebooted into its ID. Over half of 200 new names were then refused on other hosts,
for a drain of that array.

## Cause

The ID's next holder inherited only a Bloom filter, and overwrote the area that had the names. So each false match counted as a
holder that wrote to every disk.

## Fix

The joiner reads its predecessor's area, and lists each lease and its image disks in its own, as *bequests*, until every disk has
drained. Ballots and status go by that list if it is whole, and otherwise by the filter as before. It passes on to further holders
of the ID. The tests failed without the fix.

The names are not known if the predecessor's area is torn or damaged, after a maintenance, or if the successor is of 0.2.0 or
needs the room. A false match must then wait, as nothing tells it from a true one.

## Cost

One more read in a join, and a larger area until the last disk has drained.

The format gains an entry that 0.2.0 takes for a value of no holder, and ignores. The filter and its flag are unchanged, so older
hosts wait as they did: `ReusedId.ShowsThemInTheFilterTooForOlderHostsUntilEveryDiskHasDrained`.
