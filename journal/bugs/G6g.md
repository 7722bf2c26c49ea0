# G6g. A daemon that crashes while DNS is down cannot resume, and its host is reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_crashed_daemon_needs_no_name_server` in `tests/test_restart_routes.py`
- **Found by:** the review of release 0.2.0

## How it showed

The manual admitted it: a daemon looked its NBD servers' names up at every start, and an unknown one was an error.

## Cause

The addresses were kept only in the daemon's memory.

## Fix

Since `0541cdf` they are in the notebook. A daemon that resumes after a crash uses them and asks no name server. After a reload it asks, and keeps them if that fails or takes 3 s.

The test makes the name vanish, lead elsewhere or hang, and fails under the mutation `a-crash-keeps-the-routes`.

## Cost

A server's new address is found at a reload, and not at a crash.
