# S300. A loop device on another file of the same name keeps an image

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_loop_device_goes_by_its_files_inode_and_not_its_name`, `test_so_does_a_ring_once_its_server_has_answered` in `tests/test_image_writers.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

Each guest had a folder with a `disk.img`. One was behind a loop device, and no other's lease came free on that host.

## Cause

As in [S301](S301.md).

## Fix

As there.

## Cost

None.
