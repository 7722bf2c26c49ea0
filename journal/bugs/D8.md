# D8. `tenure run` skips the wait for the kernel if SIGCHLD was ignored for a while

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_commands_child_counts_though_sigchld_was_ignored_only_for_a_while` in `tests/alone/test_page_cache.py`
- **Found by:** the review of release 0.2.0

## How it showed

A command's child wrote to a device while its parent ignored SIGCHLD. The release left the page dirty. The test was seen to fail
without the fix.

## Cause

Linux counts nothing of such a child, and `run` looked only at the disposition that the command ended with.

The original reproducer counts runs of `/bin/sync`, which the daemon no longer starts, so even its control fails. The test looks at
the device.

## Fix

`run` always asks the daemon, which goes by the times on the devices' nodes.

That alone gave `true` a `sync` of the host after a restart, or after any mount that the daemon had not yet seen. So the daemon
now dates mounts as they happen, and a run of one program says if it saw no new one. The holder's ledger (D6) adds a container's nodes, so
a command of one program whose writes Linux counts as none waits for no unrelated device. The same child under a library is D30.

## Cost

A command that wrote nothing now waits like one that wrote to a local file. On a host with a file server's mount, or a device that
was written meanwhile, that is a search of every thread. While the daemon is away, such a run waits until it is back or a signal
comes. `Written` has one more field.
