# T76. A removed definition lets a volume command overwrite another guest's image

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_an_old_definition_does_not_vouch_for_a_volume_that_is_reused` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

With no automatic leases, a guest on a FUSE volume was undefined, and another guest ran on that volume elsewhere. `vol-upload` overwrote it. The test failed without the fix.

## Cause

The copy of the removed definition ([T45](T45.md)) counted as a `<lease>` that stands for an image with no identity, and that lease was free.

## Fix

A removed definition's leases are still taken, but they no longer lift the refusal. Since [V42](V42.md), no definition does.

## Cost

Without automatic leases, `undefine --remove-all-storage` leaves such a volume.
