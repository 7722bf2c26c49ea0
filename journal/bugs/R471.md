# R471. A guest whose host dies just after it has ejected a disk comes back with that disk

- **Status:** no fix possible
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

## Why no fix exists

In the first run the guest ejects the disk, and its host loses power in the same instant. In the second the power goes just before the eject.

QEMU completes an eject without asking anybody, so no write can come between. The disks are the same, and in the second run the guest must come back with its disk.

## Checked

A language model that wrote neither the code nor the first argument checked it. The runs read the same. They force a window, but not half a second: marking the definition at the lock driver's release would leave about one write. That was not built, as it is one more special case and closes nothing.
The guest that comes back must still win the disk's lease, so there are never two writers.
