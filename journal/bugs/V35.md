# V35. A guest's NVRAM has no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_an_nvram_has_one_writer` in `tests/test_libvirt_devices.py`; `test_an_nvram_in_use_is_neither_reset_nor_removed` in `tests/test_libvirt_devices.py`; `test_an_nvram_stays_its_guests_through_a_pause_and_a_migration` in `tests/libvirt/device_stories.py`
- **Found by:** a review of the limits in the manual

## How it showed

Two guests started with one NVRAM on a file server, as a copied definition would have it. The first two tests failed without the fix. By reading, `undefine --nvram` and `start --reset-nvram` removed the file of a guest that ran elsewhere.

## Cause

libvirt's driver and the library looked only at `<disk>`s.

## Fix

An NVRAM, or a loader that can be written, gets an identity lease unless it is a local file, and its array must be known. It is offered and handed over with the others. The preloaded library takes it before either command. For the reset it stands in front of libvirt's private `virFileRewrite`, as seven public calls lead there.

## Cost

One more lease for such a guest. It does not start while its NVRAM is on a server that has none of Tenure's disks and is not in the map.
