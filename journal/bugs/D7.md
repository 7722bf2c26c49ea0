# D7. A signal to `tenure run` frees a lease that only it keeps

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_signal_to_run_frees_no_lease_of_a_descendant_that_has_shed_every_link`, `test_the_keeper_keeps_no_pipe_of_a_run_that_has_gone` in `tests/test_run_endings.py`
- **Found by:** the review of release 0.2.0

## How it showed

A background process had shed the socket, the mark and the cgroup. `run` exited on a signal, and the lease moved. The case of
SIGKILL was seen to fail without the fix.

## Cause

`run` was the subreaper, and so the last link.

## Fix

A keeper between `run` and the command is the subreaper. It bears the mark, is in the cgroup, leaves the process group, and stays
until the last descendant has ended. Looking for the mark on each child at the signal would have missed one that sheds it later,
and SIGKILL.

## Cost

One more small process for each run. The command's parent is the keeper, so a signal on its parent's death no longer comes when
`tenure run` alone is killed.
