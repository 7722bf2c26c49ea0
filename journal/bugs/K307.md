# K307. A user's 32 statuses take 1.1 GiB

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_many_statuses_at_once_take_little_more_memory_than_one` in `tests/test_user_limits.py`
- **Found by:** a tester of limits under load, who wrote none of the code

## How it showed

With 60,000 leases, 32 of `tenure status --all` at once took the daemon from 15 to 1,100 MiB, and it was silent for over 2 s.

## Cause

Each built its own list of every lease, and all ended in one turn of the loop. A status of a few names also listed every lease of the hosts that had them.

## Fix

One whole status runs at a time for unprivileged users, and four for the rest. Those that wait share the next read, and are answered one by one. A status of names keeps only those. A long reply that does not fit in the user's bytes is refused.

## Cost

A status can wait for the one before it.
