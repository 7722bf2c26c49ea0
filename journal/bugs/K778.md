# K778. `tenure guests` says "comes back" of a guest with a local kernel

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_one_that_needs_something_of_its_hosts_says_so` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of 0.5.0

## How it showed

A guest booted a `<kernel>` that only its own host had. It was listed as one that comes back, and after that host's death every start failed.

## Cause

Only disks were looked at.

## Fix

The function of [K736](K736.md) also looks at a kernel, an initrd, a device tree, a ROM, an ACPI table, a firmware entry, a folder that is only read, and any `<hostdev>`. Such a guest *may* come back.
