# T85. A reload that overlaps another succeeds without taking the edit

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_reload_that_is_asked_for_during_another_takes_the_edit`, `test_it_is_refused_if_the_edit_is_bad` in `tests/test_reload_hazards.py`
- **Found by:** tests of the operator's tools

## How it showed

While one reload was being vetted, a disk's address was edited and `tenure restart` was run. It exited with 0, and the old address
stayed in use.

## Cause

All who asked during a restart shared its outcome, though its vetting had read the settings already. Since D50, the new daemon takes
only what was vetted.

## Fix

A restart answers only the requests that came before its vetting began, and tells the new daemon which those are. Any other is new
to that daemon, which restarts again. A late SIGUSR2 is passed on. After a refusal, the late ones get a vetting of their own.

## Cost

Overlapping reloads restart the daemon twice. A restart from release 0.2.0 names no requests, and answers them all.
