# T336. A watcher that hears a bell before it sees the release never hears of the new leader

- **Status:** fixed
- **Rank:** 3
- **Test:** `LostRings.OneThatIsHiddenBeforeTheReleaseIsSeenIsMadeUpFor` in `tools/sim/stories/lost_rings_test.cc`
- **Found by:** tests of the cache

## How it showed

A lease changed hands while a watcher's poll of its old holder was 1.5 s late, and another lease's ring hid the new holder's. With the cache, the watcher then showed it as free for good. No release had this.

## Cause

A ring was followed by a search for only the leases that seemed free just then. The read of the table that this replaced had served them all.

## Fix

Each other lease of that bell is searched for once it seems free.
