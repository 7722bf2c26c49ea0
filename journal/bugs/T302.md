# T302. A wait for the wills keeps a host's other requests unanswered

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_crossed_faults_cost_no_more_than_the_manual_says` in `tests/test_crossed_faults.py`
- **Found by:** the sweep of crossed faults

## How it showed

In run 186 a host lacks one array, and a second restarts as a peer dies. Its requests for another lease got no answer until long after their waits.

## Cause

Since [I50](I50.md)'s fix, the wills can take a fence time to read. A takeover kept its right of way throughout, and requests for one lease each waited 12 s for them in turn.

## Fix

On quick disks that right of way lapses after 1 s, and a request that is 12 s overdue gives the wills only 2 s.
