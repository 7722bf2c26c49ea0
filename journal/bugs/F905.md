# F905. With the cache, a short rollback hides a running host's grant

- **Status:** fixed
- **Rank:** 1
- **Test:** `LostFlags.HideNoGrantThatWasMadeUnderLeave` in `tools/sim/stories/lost_flags_test.cc`
- **Found by:** reading, and then a tester of 0.5.0 on real daemons

## How it showed

H lacks C, so there is leave, and H is granted a lease at once. B goes back 0.07 s, with no connection broken. H takes another lease. R loses A, and is granted the first lease 11 s later, while H holds it and renews.

It was a lead at first. Its runs had only two hosts, so R had read H's record anyway.

## Cause

H's next write covered up the loss of its record, and its page and flag stayed lost. A check-in proves only the record, and a search goes by flags and pages.

## Fix

A host writes the page and the flag of each such grant again after the time to ripen, which is before any rival's wait ends. A rollback that erases both is long, and is caught. That leaves [A407](A407.md).

A ballot could instead read the table whenever it lacks a disk and another has had leave. But leave is never forgotten, so 2,000 hosts would do so for as long as an array was down.

## Cost

Only with the cache, and under leave: one more write of the record, a page, a flag and a note, for each grant that is still held after 3 s.
