# V36. A console's log can overwrite an image in use

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_consoles_log_is_no_image_in_use` in `tests/test_libvirt_devices.py`; `test_a_console_is_not_logged_to_a_lun_in_use` in `tests/libvirt/device_stories.py`
- **Found by:** a review of the limits in the manual

## How it showed

A definition whose console was logged to another guest's image was let start, and such a device was let in by a plug. The first test failed without the fix.

## Cause

libvirtd opens a log itself, and empties it, before any lease is asked for.

## Fix

The hook before a start, and the guard of a plug, take the leases of each log that has data and an identity lease. So the command is refused while a guest uses that image. The guest does not keep them: both ends of a migration have the log open, and two writers of a log lose no guest's data. An image that nobody uses is overwritten, as by any command that names it. Without automatic leases, an image with no identity is not seen, as for a `<disk>` with another key.

## Cost

A start takes one more lease for a moment, for each log on shared storage.
