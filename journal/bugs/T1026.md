# T1026. A disk that the guest ejects stays in its definition

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_disk_that_the_guest_ejects_leaves_it` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

A guest ejected a disk through ACPI, and its host died. It came back with that volume, or was refused for good if another guest had it.

## Cause

Only calls to libvirt marked or published a definition.

## Fix

The publisher notes which disks it has published. Whenever libvirtd saves a guest's status, the hook's watcher looks whether one of them has gone, and then has the definition marked and published again.

## Cost

One `stat` for each guest, twice a second. A host that dies in the half second after the eject brings the guest back as it was just before: see [R471](R471.md).
