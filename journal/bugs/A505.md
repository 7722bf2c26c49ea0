# A505. With the cache, a page that every disk has lost gives a second holder

- **Status:** fixed
- **Rank:** 2
- **Test:** `PagesLostEverywhere.HideNoLeaseFromASearchOrFromALaterNote` in `tools/sim/stories/pages_lost_everywhere_test.cc`; `Pages.OneThatEveryDiskHasLostHidesNoLease` in `tools/sim/stories/pages_test.cc`
- **Found by:** an audit of 0.5.0

## How it showed

The second story had been left out of the runs with the cache. With it, a rival was granted a held lease. The fault is outside the Minority assumption, but a table survives it, so it broke promise SC.

## Cause

A ballot that reads the table checks each page against the version that its record names. A search of the cache, and whoever wrote a note, believed any page that was intact.

## Fix

Whoever reads a group's pages reads its records in the same round trip. A page that is older than its record says is then as a bad page is: it makes a suspect, and its note matches every name. The rows of a sweep share one such read.

| Also considered | Why not |
| --- | --- |
| Read the records only if a note matches a name that no page has | The next note of that group and row drops the name. The first story shows that. |
| Have each holder read its pages back | The lease is exposed until it does. |
| Put the pages' versions in the note | It has room for 4 bits of each. |

A record that every disk has lost hides its leases with the table too.

## Cost

Only in a cluster that was formatted for over 960 hosts. Simulated, with 1,000 hosts and 300 acquires and releases a second, on each disk:

| | Before | After |
| --- | --: | --: |
| Requests for each acquire and release | 12.7 | 13.8 |
| MB read in the busiest second | 33 | 43 |
| Wait for a grant, median and p99, in ms | 1.38, 2.03 | 1.39, 2.06 |

So arrays that are short of IOPS carry 9% fewer acquires. [A509](A509.md) showed on 4 seeds of 16, and on 2 before.
