# T925. A `tenure run` that leaves a mount does not exit while its daemon is away

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_run_that_leaves_a_mount_exits_while_the_daemon_is_away` in `tests/test_unreported_ends.py`
- **Found by:** a tester of holders, who wrote none of the code
- **Known issue:** While `tenured` is away, a `tenure run` whose script leaves a file system mounted waits for it, and does not exit at once. Start the daemon.

## How it showed

It still waited after 8 s, and exited when the daemon came back. Before the fix of [T882](T882.md) it took 8 ms.

## Cause

That fix tells the daemon that the command has ended, and waits for the answer with no deadline.

## Fix

None was built. A deadline would drop the report, and so bring back T882 and [T884](T884.md), which are worse, whenever the daemon is away.
Left to try: the keeper makes the report, as [T962](T962.md) needs too.

## Cost

None.
