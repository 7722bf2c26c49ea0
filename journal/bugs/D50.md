# D50. Settings that are edited during a reload take effect unvetted

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_edit_that_follows_the_vetting_is_left_for_the_next_reload` in `tests/test_restart_routes.py`; `test_an_edit_that_is_made_as_a_daemon_starts_is_not_taken_for_its_settings` in `tests/test_restart_hazards.py`
- **Found by:** a tester of the operator's tools, by reading

## How it showed

The file was given wrong addresses between a reload's vetting and the start of the new daemon, which then took them and could reach no disk.
An edit during any start also became the copy that a crashed daemon falls back on.

## Cause

The new daemon read the file again, and trusted whatever it found because there had been a vetting. It read the file once more to make the copy.

## Fix

The vetted program says which disks, sockets and name it judged. A daemon that finds others keeps the last daemon's settings, as it does after a crash.
Both need the copy in `$RUNTIME_DIRECTORY`, which the unit sets. That copy is now the very text that was parsed.

## Cost

The edit that was vetted then waits for the next reload too, and only the log says so.
