# T72. One disk's pivot releases the base of another disk's copy

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_copys_base_stays_leased_though_qemu_has_yet_to_open_it` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

During a `blockcopy --shallow --reuse-external`, another disk was pivoted or unplugged. A writer then started on the target's base, and the guest pivoted onto it.

## Cause

A release gave up every image that QEMU did not have open, and QEMU opens such a base only at the pivot.

## Fix

The backing files of a copy stay leased while its target is open, or is a network disk.

## Cost

After a copy to a network disk is aborted, its bases may stay shared until QEMU exits.
