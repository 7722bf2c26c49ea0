# K23. An NBD server's largest request is ignored, and `tenure run` gets stopped siblings killed

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_server_that_takes_only_small_requests_will_do` in `tests/test_shared_arrays.py`; `test_a_stopped_sibling_is_not_hung_up_on` in `tests/test_run_endings.py`
- **Found by:** the review of release 0.3.0

## How it showed

`format` failed on a server that states a largest request of 1 MiB. Under `setsid`, a script that had a stopped child got SIGHUP, with all its children, when a command of `tenure run` ended.

## Cause

Every server was taken to accept 32 MiB. The keeper had a process group of its own in the script's session, and was the command's parent. So the script's group was no orphan while the command ran, and became one when it ended.

## Fix

A request goes in as many parts as the server needs. The keeper has a session of its own.

Its other two parts are [A1](A1.md) and [A2](A2.md).

## Cost

None.
