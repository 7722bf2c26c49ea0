# K429. The guard on services misses commands behind some wrappers

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_command_that_only_asks_a_service_is_refused` in `tests/test_run_endings.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

`tenure run` accepted `ssh` behind `env -C /`, `env --unset X`, `timeout .5` and `ionice -c idle`, and accepted `systemctl try-restart`.

## Cause

One guess, for every wrapper, at which words were its own.

## Fix

Each wrapper has its options that take a value, and its number of operands. Five more wrappers, and the other verbs that restart a service, are known.

## Cost

None.
