# T925. A `tenure run` that leaves a mount does not exit while its daemon is away

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_run_that_leaves_a_mount_exits_while_the_daemon_is_away` in `tests/test_unreported_ends.py`
- **Found by:** a tester of holders, who wrote none of the code

## How it showed

It still waited after 8 s, and exited when the daemon came back. Before the fix of [T882](T882.md) it took 8 ms.

## Cause

That fix tells the daemon that the command has ended, and waits for the answer with no deadline.

## Fix

It waits no longer than the daemon is there, and 5 s at most. The next daemon learns of the end from the keeper, as in [T962](T962.md): `test_and_the_next_daemon_learns_that_its_guest_has_ended`.

## Cost

A `tenure run` that a rescuer has started still waits, or the rescuer could settle a failed start first ([T884](T884.md)). That rescuer needs the daemon itself. See [R470](R470.md).
