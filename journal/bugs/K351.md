# K351. A start of over 10 s is killed, and recorded as running

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_slow_start_that_ends_has_failed` in `tests/test_rescues.py`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

14 s into a start, `tenure-ha` was restarted, or `start_timeout` passed, or the guest failed. The guest then ran nowhere, and was not listed.

## Cause

`tenure run` settled the rescue after 10 s, though its rescuer was still waiting for the start. That came with the fix of [T231](T231.md).

## Fix

`tenure-ha` *attends* its rescues, and `tenure run` counts its 10 s only while nobody does. [Who says that a guest runs](../settling-rescues.md) has the options.

## Cost

A rescued `tenure run` asks its daemon once a second until the rescue is settled.
