# K736. A guest with a writable local folder is restarted on another host's folder

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_with_local_state_has_none` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of 0.5.0

## How it showed

A guest had a `<filesystem type='mount'>` on a local folder. `tenure guests` said that it would come back, and it did, on its rescuer's folder of that name.

## Cause

The check listed the parts of the XML that are known to be local.

## Fix

One function, `check_portable`, goes through every device. Each kind must be known to keep no state, or has a rule of its own: a folder, a `<pstore>`, a TPM, a vhost-user or NVMe disk, and a PCI or USB device that is a drive. A guest with any other kind gets no definition.

## Cost

Such guests are no longer restarted, and cannot be parked. A new kind of device in libvirt needs a line in that list.
