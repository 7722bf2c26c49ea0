# T668. In a cluster that was upgraded from 0.4.0, generations still fall after a restore of every disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_daemon_that_takes_over_with_no_note_makes_one` in `tests/test_restored_backups.py`
- **Found by:** a tester of K212's fix, who wrote none of the code

## How it showed

0.4.0 ran a maintenance after the backup, and the host was then reloaded into the new release. After the restore and a maintenance, it joined, and a generation fell by 2<sup>45</sup>.

## Cause

Each maintenance of 0.4.0 stepped off [K212](K212.md)'s line, so only a host's note helps. That was written only at a join.

## Fix

A running daemon writes it too. For a machine with no note, see [R500](R500.md).

## Cost

None.
