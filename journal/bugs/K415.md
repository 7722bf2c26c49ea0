# K415. A holder that reads promptly is cut off as slow, and can never release

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_long_statuses_do_not_get_a_holder_disconnected` in `tests/test_user_limits.py`
- **Found by:** a tester of limits under load, who wrote none of the code

## How it showed

One thread asked for a status of 9 MB, and another for `time_left`. The daemon disconnected the client, whose lease then stayed held until it ended.

## Cause

The limit of 8 MiB counted the one reply that was under way, and even its bytes that had been sent.

## Fix

Lists of over 1 MiB count apart. Beyond 64 MiB of those, a further one is refused, and the client stays connected.

## Cost

A privileged client that reads nothing can keep 64 MiB more.
