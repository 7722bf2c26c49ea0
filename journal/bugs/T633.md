# T633. An idle `lvm` shell keeps deactivated volumes locked

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_lvm_shell_keeps_them_only_while_it_runs_a_command` in `tests/test_lvm_changes.py`
- **Found by:** a second tester of the connectors, who wrote none of the code

## How it showed

A shell was open when lvmlockd restarted. No other host could activate a volume that this one had deactivated, until the shell ended.

## Cause

Any `lvm` process counted as a command that might have locks.

## Fix

A shell counts only while it has a connection open.

## Cost

None.
