# T108. `undefine --nvram` removes the NVRAM in use of a guest whose firmware libvirt picks

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_nor_is_the_one_that_libvirt_picks` in `tests/test_libvirt_devices.py`
- **Found by:** tests of libvirt

## How it showed

A guest with `<os firmware='efi'>` migrated, and the command on its old host deleted its NVRAM from the file server.

## Cause

Only the live XML names that file, and the guard of [V35](V35.md) reads the definition. libvirt removes its default path.

## Fix

Where a definition names no NVRAM, the guard takes the lease of the default one.

## Cost

None.
