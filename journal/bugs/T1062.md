# T1062. A restart of the daemon drops a rescue whose definition was changed

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_it_outlasts_a_restart_of_the_daemon` in `tests/test_settled_rescues.py`
- **Found by:** a tester of rescues, who wrote none of the code

## How it showed

The daemon restarted after the rescuer's `define`, and the taker exited with 76. The guest never ran, and was no longer listed.

## Cause

That of [T1061](T1061.md), in `Host::release_unclaimed`.

## Fix

A new daemon keeps each grant that still waits for a taker, if its rescuer lives.

## Cost

None.
