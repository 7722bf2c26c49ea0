# D30. A program releases with a write that has left no trace

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_programs_write_through_a_node_of_its_own_lands_before_its_release`, `test_a_programs_child_counts_though_sigchld_was_ignored_only_for_a_while` in `tests/alone/test_page_cache.py`
- **Found by:** the work on D4

## How it showed

A program wrote through a device node outside `/dev`, closed it and released. The page stayed dirty. So did that of a child which
was reaped while SIGCHLD was ignored for a while. Both tests were seen to fail without the fix.

## Cause

A release waited only if Linux had counted a write, and only for devices that were open or whose node in `/dev` had changed.

## Fix

Each release and offer also writes back the devices in the holder's ledger (D6), whatever its library says.

## Cost

Once a program has opened a block device for writing, each of its releases costs what one after a write does, and waits if that
device is stalled with dirty pages.
