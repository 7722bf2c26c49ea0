# V78. A raw copy's target is read as qcow2

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_raw_copy_ignores_what_its_target_was` in `tests/libvirt/image_stories.py`
- **Found by:** tests of libvirt

## How it showed

`blockcopy --raw --reuse-external` onto a LUN that had once been an overlay was refused, since another guest wrote the base in its old header.

## Cause

For `virDomainBlockRebase`, the preloaded library described a raw target with no format. The guard takes that for one whose header counts.

## Fix

It says that the target is raw.

## Cost

None.
