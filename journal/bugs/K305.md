# K305. A user with 1,000 leases fills the host, so root is refused free ones

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_released_handovers_count_against_users_until_their_entries_go` in `tests/test_user_limits.py`; `FullHosts.WaitForTheEntryOfAReleasedHandoverToGo` in `tools/sim/stories/full_hosts_test.cc`
- **Found by:** a tester of limits under load, who wrote none of the code

## How it showed

A user took 1,000 names, offered them, took them back and released them, again and again. Most of root's acquires were refused for lack of room, though they had a wait.

## Cause

A presenter's entry stays for some seconds after its release, and counted against nobody. A full host ended any request at once.

## Fix

Those entries count towards the unprivileged users' three quarters. A claim that finds no room waits for them to go, for its own wait or 5 s.

## Cost

Root's released handovers count there too, so users can be refused for some seconds after thousands of those.
