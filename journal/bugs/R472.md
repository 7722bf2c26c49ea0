# R472. A call of libvirt's that writes a file over a guest's image is let in between the two QEMUs of a revert

- **Status:** open
- **Rank:** 3
- **Test:** `test_nor_one_that_writes_a_file_over_it` in `tests/test_libvirt_reservations.py`
- **Found by:** a review of the fix of [T960](T960.md)
- **Known issue:** A command such as `virsh dump` or `virsh save`, whose target is by mistake another guest's image on the same host, is not refused in the midst of that guest's revert. It overwrites the image, as it would if the guest were shut off. Check the path.

## How it showed

By reading, and then in its test. The writer has the image's leases, and no QEMU runs meanwhile.

## Cause

The revert's own `qemu-img` asks for the same kind of permit, so every holder of such a permit is invited to the leases that are kept.

## Left to try

No fix has been tried. A permit names the guest that its call works on, which could tell the two apart. If that name were ever wrong, a revert would fail after it had ended its guest.
