# D2. An orphan that starts right after the grant is in no cgroup

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_an_orphan_that_is_started_right_after_the_grant_keeps_the_lease` in `tests/test_escapes.py`
- **Found by:** the review of release 0.2.0

## How it showed

Holders each started a background program that closed the socket and reset its limit. When they were killed, leases moved under
those programs. The test was seen to fail without the fix.

## Cause

No grant waited for the move into the cgroup, and the round-up afterwards finds no orphans.

## Fix

A connection's decisions wait until its move is over. The move runs beside the ballot. After a restart in that gap the request is
sent again, and waits for a new move.

## Cost

A connection's first acquire takes as long as the move, which was measured earlier at some 25 ms. Moves on one host run one at a
time. Later acquires pay nothing.
