# T125. `nohup tenure run --offer` gives its offer up at a hang-up

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_ignored_signal_ends_no_offer` in `tests/test_command_leases.py`
- **Found by:** tests of the clients

## How it showed

A logout during the offer made the run exit with 129, and a third host was granted the lease.

## Cause

The run put its own handler over a signal that its caller had ignored. It also stopped waiting for the command's descendants and writes at such a signal.

## Fix

An ignored signal is still passed on to the command, but ends none of the run's waits.

## Cost

A script that starts `tenure run --offer` with `&` must end the offer with SIGTERM, as its shell ignores SIGINT and SIGQUIT there.
