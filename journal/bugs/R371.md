# R371. Two of the daemon's libraries are left on the local disk

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_every_library_that_daemon_and_feeder_link_is_in_memory` in `tests/test_residence.py`
- **Found by:** a reading of the code, while tracing the daemon's size

## How it showed

The daemon's `smaps` showed code that was not in memory. Its loop calls libmd to name an image's lease. The first such call while the local disk stalls would stop the renewals, and so reset the host. No such reset was staged.

## Cause

The daemon reads in and locks the libraries on a list, and drops the pages of all others. libmd and libdevmapper were linked after that list was written.

## Fix

Both are on it, and the test compares what is in memory with what the programs link.

## Cost

About 0.5 MiB for each daemon: see [R372](R372.md).
