# R471. A guest whose host dies just after it has ejected a disk comes back with that disk

- **Status:** open
- **Rank:** 3
- **Test:** `test_it_does_so_at_once` in `tests/test_libvirt_definitions.py`
- **Found by:** a reader who compared the journal with the ledger
- **Known issue:** If a guest ejects a disk by itself and its host dies within about half a second, it comes back with that disk, or is refused while another guest has it. Detach disks with `virsh detach-device`.

## How it showed

By reading what [T1026](T1026.md) left, and then in its test, which hides the guest from the hook's watcher.

## Cause

No call to libvirt comes before such an eject, so the definition is marked only when the watcher next looks.

## Left to try

No fix has been tried. The lock driver's release of the disk could mark the definition, which would shorten the window. It cannot close it, since libvirtd itself hears of an eject only afterwards.
