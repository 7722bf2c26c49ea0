# N12. Requests are never answered while a new daemon cannot compare its disks

- **Status:** fixed
- **Rank:** 3
- **Test:** `HostThatCannotCompare.AnswersItsRequests` in `tools/sim/stories/lame_ballots_test.cc`
- **Found by:** the seeds

## How it showed

Seeds 301299 and 308851, two of 14,000 new ones. A daemon restarted while one sector failed for its host, and even its requests with no wait had no answer 15 s later.

## Cause

A disk that answers and has yet to be compared counted as working, since a comparison takes a moment. One that needs a failing sector does not end.

## Fix

A request whose wait ended 12 s ago is refused as unavailable if no majority of the disks is trusted. Both seeds pass.

## Cost

On arrays so slow that a comparison takes longer, a request with no wait is now refused where it was granted late.
