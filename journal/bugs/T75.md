# T75. A copy with no `--format` puts a guest on a base that another guest writes

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_reused_target_of_no_stated_format_has_its_base_checked` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

`blockcopy --shallow --reuse-external --pivot` succeeded, and was refused with `--format qcow2`.

## Cause

libvirt probes the format of a reused target, and Tenure took it to be raw.

## Fix

Such a target's header is read as qcow2. One that begins as a QED or VMDK file does is refused.

## Cost

None.
