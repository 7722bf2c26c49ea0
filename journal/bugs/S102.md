# S102. A lease that is named for a device's path waits for no opener

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_it_does_for_a_lease_that_is_named_for_a_devices_path` in `tests/test_image_writers.py`
- **Found by:** a tester of [the count](../open-count.md)

## How it showed

`tenure run /dev/vg/vm` was killed while a service's worker had the device open. Another host was granted the image while it wrote.

## Cause

Only a request's `image` said that its holder writes nowhere else, and the wait for openers hung on that.

## Fix

Such a name has the device's identity lease, so it waits for the openers too, beside a bare name's waits. The notebook has the device. A grant that 0.4.1 made keeps the waits that it had.

## Cost

As for `--image`.
