# T14. After an upgrade that refuses the settings, a crash of the old daemon resets the host

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_crashed_daemon_is_succeeded_though_this_version_refuses_its_settings` in `tests/test_reload_hazards.py`
- **Found by:** tests of the operator's tools

## How it showed

0.2.0 ran with braces in a pattern of its map. The new programs were installed, and the reload was refused. The old
daemon was killed, its successor exited with 2, and the host was reset. `--host-id +1` did the same.

## Cause

The copy of the settings in use went through the new, stricter parser ([U6](U6.md), [U9](U9.md)).

## Fix

A daemon that must take over skips each key of the copy that it refuses, and reads `--host-id` as before. A key is
skipped whole: a part of the map could name too few disks for an image, where no map names them all. A start with nothing
to resume, and a reload, still refuse.

## Cost

Until the file is mended and reloaded, a takeover of that host's new leases waits for every disk.
