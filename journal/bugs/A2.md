# A2. `tenure` dies of SIGPIPE halfway through its work

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_commands_finish_their_work_and_give_their_status` in `tests/test_gone_readers.py`
- **Found by:** the history does not say

## How it showed

With its output on a pipe whose reader had gone, `tenure run` died as it said what it was waiting for, and `tenure format` and `tenure restart` reported a failure after they had succeeded.

## Cause

Only `maintain` and a run's keeper ignored the signal.

## Fix

`tenure` catches it for every command. A handler, unlike an ignored signal, is not passed on to the command of a run. A closed pipe ends a listing with status 1 and no message.

## Cost

None.
