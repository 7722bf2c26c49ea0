# W7. A daemon that crashes during a reload stays down for 20 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_reload_ends_as_soon_as_the_daemon_has_crashed` in `tests/test_reload_hazards.py`; `crash_during_a_reload` in `tools/qemu/crashes.py`
- **Found by:** the history does not say

## How it showed

With the `fast` timers, a daemon that was killed during `systemctl reload` got its host reset.

## Cause

`tenure restart` waited 20 s for a new daemon, and systemd starts none until that command has ended.

## Fix

It watches the daemon's process, which a restart keeps, and fails as soon as that has ended.

## Cost

None.
