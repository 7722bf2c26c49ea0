# T35. A holder that waited behind another on its host loses its lease under its mount

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_mount_keeps_the_lease_of_a_holder_that_asked_while_another_had_it_mounted` in `tests/alone/test_left_mounts.py`
- **Found by:** tests of holders

## How it showed

A program asked for a lease while another on its host had the volume mounted. It was granted, mounted the volume and died. The lease
moved, and the later `umount` overwrote the next holder's write.
That reproducer now keeps the lease.

## Cause

The ledger (D6) noted what was mounted once, at the process's first request, and those devices never counted as its own again.

## Fix

Before a holder hears of a grant that has an image, the daemon brings its ledger up to date. A file system is left out only if it was
there at that look (D32).

## Cost

Each round of dropping stale pages reads the table of mounts once more, and its holders' ledgers. That was not measured.
