# V20. libvirt's volume commands overwrite an image that is running elsewhere

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_volume_in_use_is_not_rewritten`, `test_no_guest_starts_on_a_volume_while_it_is_rewritten` in `tests/test_libvirt_preload.py`; `test_a_volume_that_is_in_use_elsewhere_is_not_overwritten`, `test_a_guest_does_not_start_on_a_volume_that_is_being_uploaded` in `tests/libvirt/offline_stories.py`
- **Found by:** the history does not say

## How it showed

`virsh vol-upload` wrote to the image of a guest on another host. `vol-wipe`, `vol-delete`, `undefine --remove-all-storage` and `vol-resize --shrink` of a raw volume took no lease either.

## Cause

libvirt's storage driver does that work itself. It calls no lock driver and no hook, and runs no program that [V1](V1.md)'s wrapper could stand for.

## Fix

libvirtd serves each of those by a call of libvirt's public API. Its units now preload a library with functions of those names (`src/libvirt/preload`). Each has a helper hold the same leases as V1's wrapper until the call returns, or the upload's stream ends. A client that may only read is passed straight on, to be refused by libvirt.

As everywhere, an image with no identity is known only by its path, or by the `<lease>` of a guest that is defined on this host.

## Cost

Those commands are refused while `tenured` is down, and libvirtd must be restarted once to load the library. The paths of RBD, Gluster and `iscsi-direct` volumes were tested only with made-up ones.
