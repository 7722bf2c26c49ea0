# T109. A migration stops a guest whose NVRAM another guest holds, and it cannot resume

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_migration_is_refused_early_if_another_guest_has_the_nvram` in `tests/test_libvirt_devices.py`
- **Found by:** tests of libvirt

## How it showed

Release 0.2.0 let two guests run on one NVRAM. After the upgrade one had its lease. A migration of the other stood still for 61 s, failed, and left it paused.

## Cause

The destination left any lease that the source had not sent to be taken at the switch. The source's resume then asked for it too.

## Fix

It is a refusal. The destination makes it before the guest is stopped, if another guest holds the identity lease of an image that this one writes. If both guests are on one host, the message speaks of a pause, and not of the other guest.

## Cost

Such a guest cannot migrate. If it is paused, its resume is still refused while the other guest runs, as for any image that has a writer. `tenure doctor` names it beforehand: stop one of the two, and give it an NVRAM of its own.
