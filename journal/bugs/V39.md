# V39. A save on a server that squashes root cannot be restored

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_save_that_root_may_not_read_is_restored` in `tests/test_libvirt_images.py`
- **Found by:** a hint from testing

## How it showed

With root kept from reading the save, the restore was refused, as its file "was not found". The test failed without the fix. It takes root's rights away, and has no real server.

## Cause

libvirtd opens the file as QEMU's user. The library opened it again as root, to see whose save it is.

## Fix

It is read as an image's header is since [V30](V30.md): as root, or else as the file's owner.

## Cost

None.
