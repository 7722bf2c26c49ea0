# K411. `timers set` and `lost --forget` are done twice across a restart

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_command_that_is_sent_again_is_not_run`, `test_a_command_that_no_daemon_has_heard_is_run` in `tests/test_commands_run_once.py`
- **Found by:** a tester of trust and restores, who wrote none of the code

## How it showed

A suspended `timers set` undid a later one, and a suspended `lost --forget` erased a later loss.

## Cause

The client sent its request again.

## Fix

[K401](K401.md)'s: an operator's command runs at most once.

## Cost

As there.
