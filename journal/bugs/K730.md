# K730. A user with no right to a device makes it read-only under root's holder

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_flag_goes_only_for_a_user_that_may_write_the_device`, `test_a_user_with_no_right_to_a_device_is_refused_its_lease`, `test_nor_does_its_name_open_a_device_that_has_no_identity` in `tests/test_claimed_images.py`
- **Found by:** a tester of 0.5.0

## How it showed

A user took and released a name whose image was root's device, and half of root's writes were refused. Such a grant also made a protected device writable.

## Cause

Any grant that named a device had root set and clear its flag.

## Fix

The daemon looks at the client's own node for the device, and compares its mode and access list with the client's user and groups. It changes a flag only for one that may write, also after a reload. One that may not even read is refused the image's lease.

## Cost

`tenure run --image DEVICE -- sudo ...` is refused. Put `sudo` first.
