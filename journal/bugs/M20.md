# M20. AppArmor logs a denial each time that libvirtd changes a guest's profile

- **Status:** fixed
- **Rank:** 4
- **Test:** `libvirt_under_apparmor` in `tools/qemu/confined.py`
- **Found by:** tests of the package

## How it showed

On Debian 12, each start, plug, save and restore logged that `virt-aa-helper` was denied `tenure-libvirt-preload.so`. The commands worked.

## Cause

It came with [K3](K3.md)'s fix, which preloads the library into libvirtd's children. That one has a profile of its own.

## Fix

It does not get the library, as it writes no image.

## Cost

None.
