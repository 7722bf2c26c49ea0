# V75. A disk that comes as a descriptor is leased by its label

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_device_that_can_have_no_lease_is_refused` in `tests/test_libvirt_devices.py`
- **Found by:** tests of libvirt

## How it showed

After `virsh dom-fd-associate`, a guest with `<source file='LABEL' fdgroup='g'/>` started on an image that a guest on another host was writing.

## Cause

With `fdgroup`, libvirt never opens the name, so it can be anything. A name that does not exist passed for a local file.

## Fix

A source with `fdgroup` is refused, at a start and wherever a guest gains an image. `tenure doctor` names a guest that runs with one.

## Cost

Images cannot be passed as descriptors, even local ones.
