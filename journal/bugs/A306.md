# A306. Nothing waits for a writer that opens a guest's image during its migration

- **Status:** open
- **Rank:** 2
- **Test:** `test_nor_beside_one_that_comes_during_the_migration` in `tests/test_libvirt_other_writers.py`
- **Found by:** the fix of [A302](A302.md)
- **Known issue:** A program that opens a guest's image for writing, with no lease, while the guest migrates can go on writing on the source after the switch. Run such programs under `tenure run --image`.

## How it showed

A process on the source opened the image for writing after the migration had been admitted. The leases were offered at the switch all the same. Nor is there a search in a revert, or for an image that QEMU still has open as it is unplugged.

## Cause

The search of [A302](A302.md) is made once, before the migration.

## What was weighed

A search at the switch would close it, but the guest would stand still for two walks of `/proc`, where a clean handover takes milliseconds. And a count of writers cannot leave out the source's QEMU, which keeps its images open. To search again each second would only narrow it. Neither was built.
