# K104. A guest that stops while libvirtd hangs is restarted as lost

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_nor_one_that_stops_while_libvirtd_hangs_until_it_runs_again` in `tests/libvirt/comeback_stories.py`
- **Found by:** a reader who compared the manual with the ledger

## How it showed

The manual admitted it. The report also names a guest that stops while its host is cut off, which is [R400](R400.md).

## Cause

The process that stands in for libvirtd looked at guests only while libvirtd had no process.

## Fix

It always looks. If a guest that should run has stood still for 2 s, and libvirtd does not answer within 3 s, it withdraws the definition. That is published again if the guest runs on.

## Cost

That process reads a few files in `/proc` for each guest, twice a second.
