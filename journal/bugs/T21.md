# T21. The doctor passes read-only disks, and a socket that cannot be made

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_disk_that_is_exported_read_only`, `test_a_socket_that_cannot_be_made` in `tests/test_doctor_settings.py`
- **Found by:** tests of the operator's tools

## How it showed

With every disk exported read-only, or a `socket` that was too long or had no folder, `tenure doctor` found no problem, and the daemon never joined.

## Cause

The doctor opens disks only to read, which also skipped the checks that a writer makes. It did not look at `socket`.

## Fix

It still opens them only to read, but now makes a writer's checks: that a device, file or export is not read-only, and that an NBD server offers FUA and multi-conn.
It checks the socket's length and folder too, but for the folder that systemd makes.

## Cost

The doctor reports a problem on a machine that is meant to have only read access.
