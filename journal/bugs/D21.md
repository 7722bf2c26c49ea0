# D21. `fork` in a program with threads

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_forked_child_can_connect_while_another_thread_does`, `test_a_cancel_in_one_process_leaves_the_others_waits_asleep` in `tests/test_forks_and_threads.py`
- **Found by:** the history does not say

## How it showed

A child that was forked while another thread connected hung in its own `connect`. A child's `cancel` on an inherited
canceller made its parent's waits spin.

## Cause

The child inherited the mark's mutex locked. A canceller's event was shared between the processes, and its flag was not.

## Fix

Fork handlers take and free the mutex. Only the process that made a canceller uses its event, and a child looks at its
own flag every 100 ms.

## Cost

In a child, an inherited canceller takes up to 100 ms to end a call.
