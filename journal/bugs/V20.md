# V20. libvirt's volume commands overwrite an image that is running elsewhere

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_volume_that_is_in_use_elsewhere_is_not_overwritten` in `tests/libvirt/offline_stories.py`
- **Known issue:** `virsh vol-wipe`, `vol-upload`, `vol-delete` and `undefine --remove-all-storage` take no lease, so they can destroy an image that a guest on another host is using. Make sure first that the guest runs nowhere.

## How it showed

`virsh vol-upload` wrote to the image of a guest on another host. `vol-wipe`, `vol-delete` and `undefine --remove-all-storage` take no lease either (only read).

## Cause

libvirt's storage driver does that work itself. It calls no lock driver and no hook.

## Attempts

The wrapper of [V1](V1.md) needs a program that is found on the `PATH`, and there is none here. What is left is to intercept libvirtd's system calls, or to change libvirt.

## Cost

None.
