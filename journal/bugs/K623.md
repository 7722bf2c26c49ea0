# K623. `tenure fence` gives one answer for a dead host, one that left, and a misspelt name

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_fence_tells_a_dead_host_from_one_that_left_and_from_a_wrong_name` in `tests/test_timers.py`
- **Found by:** a trial of the packages, made as an operator would

## How it showed

Each gave exit status 2 and the same words, though a host that has left has no watchdog, and may still run.

## Cause

An order is only for a live host, and the refusal looked at no other.

## Fix

After a refusal the command looks the name up among all hosts, and exits with 5 for one that is dead and 4 for one that has left. A dead host is not a success, since that promises a reset that followed the order, and the host may have booted since.

## Cost

The disks forget a host's name once another takes its ID. It then gives 2, and the message says so.
