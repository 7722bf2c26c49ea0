# A205. A disk that joins a running cluster does not get its sector size

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_new_disk_gets_the_sector_size_of_the_others` in `tests/test_replace.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

In a cluster that was formatted with `--sector-size 4096`, `disk replace` laid the new disk out for 512-byte sectors. A host that sees 4 KiB sectors could not use it.

## Cause

The daemon opened a new disk with no least size.

## Fix

If all of its own disks have wide sectors, it gives those to a new one, as a maintenance does. The LUN must be large enough for that.
