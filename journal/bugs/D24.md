# D24. A flood of connections shuts root out

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_full_backlog_does_not_shut_root_out` in `tests/test_floods.py`
- **Found by:** the history does not say

## How it showed

While three processes of a member connected in a loop, 8 of root's 20 `tenure run` failed with "Resource temporarily
unavailable".

## Cause

The backlog was full, and the client connected without waiting.

## Fix

The first connection of a client, a `Proxy` or a command waits up to 10 s for room. A reconnection must not block, so it
goes on trying, and a holder also has its door (D18).

## Cost

If the daemon is frozen and its backlog is full, `connect` fails after 10 s and not at once.
