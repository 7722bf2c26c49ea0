# D12. Requests that wait for the disks have no limit

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_requests_that_wait_for_the_disks_count_against_their_user` in `tests/test_floods.py`
- **Found by:** the history does not say

## How it showed

During a stall, a member repeated a release that listed 4,096 offers. The daemon grew by over 3 GiB of locked memory.

## Cause

Each name of a release, and each publish, leaves a task or a callback until a write is done, and none was counted.

## Fix

Each such step counts 1 KiB against its user's bytes until the node has let go of it, even if the session ends first.
The limit is checked before each request, so input that was read earlier cannot overshoot it.

## Cost

An unprivileged user with over 65,000 such steps open is disconnected, and keeps its leases.
