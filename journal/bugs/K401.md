# K401. One `tenure fence` resets a second, healthy boot, or another host

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_command_that_is_sent_again_is_not_run`, `test_a_command_that_no_daemon_has_heard_is_run` in `tests/test_commands_run_once.py`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

The ordering host's daemon was replaced after the target had been reset and had booted again. The new boot was reset too, or another host that had taken the ID.

## Cause

The client sent its request again, and the name was looked up afresh. So it was for an order that another had displaced.

## Fix

A daemon does not run an operator's command that an earlier daemon may have heard. It answers that the command may have been done. That replaces [T92](T92.md)'s rewording. A displaced order is given again to the same incarnation.

## Cost

Such a command exits with 69 if its daemon restarts, and the operator must look at `tenure status`.
