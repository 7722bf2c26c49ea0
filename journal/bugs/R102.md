# R102. A command that succeeds with a write unanswered gets no drain

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_command_that_succeeds_with_a_write_unanswered_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** If a command exits with 0 before a write of its own has been answered, that write can land after the next grant. Have it `fsync`, collect every completion, and fail if they do.

## How it showed

A command sent a write to a stalled array, and exited with 0. Another host was granted the lease during the stall.

## Cause

Success is taken for the command's word that its writes have ended. Linux reports an uncollected write to nobody else.

## Fix

A drain after every command would close it. Each `tenure run` would then take 2 s more, and none with an unmapped lease could end while an array is down. That has not been tried.

## Cost

None.
