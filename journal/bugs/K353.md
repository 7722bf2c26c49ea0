# K353. A start that fails while the daemon is away is recorded as running

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_that_ends_while_the_daemon_is_away_has_failed_to_start` in `tests/test_rescues.py`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

A guest exited at once while `tenured` was down for 3 s. `tenure run` waited for the daemon, so the manual's start command took it to run.

## Cause

A rescue could be settled until its release, even if its command had ended.

## Fix

A rescue is not settled once its holder has said that its command has ended, or is ending itself. A new daemon first gives holders 2 s to say so. They try to reach it five times a second.

## Cost

Just after a restart of the daemon, `settle` takes up to 2 s.
