# T92. A repair that succeeded before a restart says that nothing was written

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_repair_that_is_sent_again_does_not_say_that_nothing_changed` in `tests/test_interrupted_commands.py`
- **Found by:** tests of the operator's tools

## How it showed

The daemon was reloaded, or crashed, after `tenure disk repair` had written the new disk. The command exited with 2.

## Cause

The client sent its request again, and the next daemon refused the disk that the first try had adopted.

## Fix

A daemon never answers a repair or a `disk gone` that is sent again with a refusal. It exits with 69, says that the first try may have
been carried out, and gives the reason. The reproducer now gets that, for a reload and for a crash. Of the other commands that are sent
again, a refused `leave` has changed nothing, and `restart` is T85.

## Cost

The operator must look at `tenure status` to learn the outcome.
