# D26. `tenure run` keeps its lease for ever at the limit on connections

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_run_ends_though_its_user_is_at_the_limit_on_connections`, `test_a_run_releases_though_the_sockets_file_is_gone` in `tests/test_run_endings.py`
- **Found by:** the review of release 0.2.0

## How it showed

A user's runs took all the connections that it may have, and none could end. A run whose socket file had been deleted hung too.
Both tests were seen to fail without the fix.

## Cause

The wait for the kernel used a second connection, and a refusal passed for a daemon that is restarting.

## Fix

`Flush` goes on the holder's own connection, which sends it again after a restart. The loop of retries is gone.

## Cost

None.
