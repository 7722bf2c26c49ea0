# T897. A worker that has opened a device and dropped root does not keep it

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_one_that_has_opened_a_device_and_dropped_root` in `tests/test_image_writers.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

The image moved while such a worker wrote.

## Cause

[R100](R100.md)'s search passed over users who could not open the device now.

## Fix

That shortcut is gone.

## Cost

A user with very many descriptors can slow the search for a device's writers, as it could for a file's.
