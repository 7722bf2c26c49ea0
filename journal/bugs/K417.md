# K417. A guest with local NVRAM is restarted on another host's copy

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_with_local_state_has_none` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

A UEFI guest came back with the rescuer's file at the same path.

## Cause

Only its disks were checked for being local.

## Fix

So are its firmware, its NVDIMMs and the state of its TPMs. A drive that QEMU reaches by its PCI address counts as local.

## Cost

libvirt keeps NVRAM and TPM state locally by default. Such guests are no longer restarted until that is on shared storage.
