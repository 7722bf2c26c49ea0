# V21. A plug that libvirt does not describe is checked only after QEMU has opened the image

- **Status:** open
- **Rank:** 2
- **Test:** `test_an_image_that_another_guest_writes_cannot_be_plugged_in_read_only` in `tests/libvirt/plug_stories.py`
- **Known issue:** A hot-plug cannot be refused if the image is read-only, a backing file, a network disk or at a path that Tenure cannot guess, nor for its cache mode. Run `tenure doctor` after a plug: it names a guest whose image is in use elsewhere, or is unsafe.

## How it showed

An image that another guest writes can be plugged in read-only. The same goes for a backing file, a network disk and a path that cannot be guessed, and the array and the cache mode of such a disk are not checked (only read).

## Cause

At a plug, libvirt tells the lock driver only the MD5 of a writable local disk's path, and it has no hook.

## Attempts

The library tries that MD5 on the names in `/dev` and beside the guest's images, and the hook takes the other leases once the status lists the image. That is too late to refuse. Refusing every plug that is not understood would also refuse each change of a CD.

## Cost

None.
