# D15. A reload kills the daemon if `--events` cannot be opened

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_reload_outlasts_the_reader_of_the_events`, `test_a_reload_is_refused_once_the_sockets_folder_has_gone` in `tests/test_reload_hazards.py`
- **Found by:** the history does not say

## How it showed

`--events` was a pipe whose reader had gone. At a reload the successor exited with 1, as would each one after it, with a
lease held.

## Cause

The failure was fatal even to a daemon that was taking over. So was a missing folder for the socket, which the vetting
did not try.

## Fix

A daemon that takes over logs that it cannot open the file, and goes on. The vetting refuses a reload if the socket's
folder cannot be used.

## Cost

None.
