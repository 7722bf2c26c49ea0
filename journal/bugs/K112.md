# K112. A file with no identity is guarded only by a key

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_key_stands_in_for_a_files_identity` in `tests/test_image_spellings.py`; `test_one_with_no_identity_needs_a_lease_that_names_its_array` in `tests/test_libvirt_overwrites.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code

## How it showed

[V87](V87.md) admitted it: without automatic leases, two guests with different `<lease>` keys could both write one file on FUSE.

## Cause

Such a file was let off the rule that a writable image needs an identity.

## Fix

The exception is gone, and with it a second check for overwrites.

## Cost

Those hosts need a line under `[image_names]`. Their guests that already run are not stopped.
