# T113. A start empties or removes an image in use, as a character device's file or socket

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_consoles_log_is_no_image_in_use` in `tests/test_libvirt_devices.py`; `test_a_refused_start_removes_no_image_at_the_path_of_a_socket` in `tests/libvirt/overwrite_stories.py`
- **Found by:** tests of libvirt

## How it showed

An `<rng>` with a file as its backend emptied another host's image. A `<serial type='unix'>` replaced one with its socket.

## Cause

The check of [V36](V36.md) knew only files and logs that lie directly under a device. And libvirtd removes whatever lies at a socket's path when it cleans up, even after a start that was refused.

## Fix

The check covers each `<source path>` and `<log>` at any depth, and the sockets of `<graphics>`. While libvirtd goes through a guest's character devices, the preloaded library lets it remove only sockets.

## Cost

The library stands in front of `unlink`, and of one more private call of libvirt's.
