# N4. `tenure run` is given a command that only asks a service

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_command_that_only_asks_a_service_is_refused` in `tests/test_run_endings.py`
- **Found by:** the review of release 0.2.0

## How it showed

`tenure run vm -- systemctl start db` released its lease at once, with no warning, while the service went on writing. The test was
seen to fail without the fix.

## Cause

Nothing links the service to the command.

## Fix

`run` and `elect` refuse the known ones before they connect, also behind `sudo` and the like, unless `--allow-service` is given.
No program can know every such command, or see into a script. A service that is handed the socket keeps the lease (D3).

## Cost

Such commands now exit with 2 until they get the option.
