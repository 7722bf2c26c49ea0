# T63. A stalled log keeps the notice of a loss from the command

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_command_gets_notice_of_a_loss_though_its_log_is_stalled` in `tests/test_command_leases.py`
- **Found by:** tests of the clients and connectors

## How it showed

With a full pipe for its stderr, `tenure run --notice` sent no SIGTERM, and the command's first news of the loss was SIGKILL.

## Cause

It wrote its message before it sent the signal.

## Fix

It sends the signal first. The thread that passes signals on writes only the keeper's messages, and those come once the command has ended.

## Cost

None.
