# K410. An `uncordon` is done twice across a restart, and undoes a later `cordon`

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_command_that_is_sent_again_is_not_run`, `test_a_command_that_no_daemon_has_heard_is_run` in `tests/test_commands_run_once.py`
- **Found by:** a tester of trust and restores, who wrote none of the code

## How it showed

A daemon was replaced within the 3 s that `uncordon` waits. A `cordon` on another host had succeeded meanwhile, and was undone.

## Cause

The client sent its request again.

## Fix

[K401](K401.md)'s: an operator's command runs at most once.

## Cost

As there.
