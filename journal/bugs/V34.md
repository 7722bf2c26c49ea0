# V34. A slow check at the destination strands a migrating guest

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_guest_runs_somewhere_after_its_destinations_check_was_too_slow` in `tests/slow/test_libvirt_long_drains.py`
- **Found by:** a review of the limits in the manual

## How it showed

In the test, the array stalls once the offer is open. The destination gives up after 30 s, and the source is then told that the lease has moved on.

## Cause

The destination takes the offer before its own check has ended. Once it gives up, nothing shows the source that the guest never ran there.

## Fix

The destination now checks between winning its ballots and taking the offers. Its claims keep everybody out meanwhile, and if it gives up, the offers are still open. A clean offer needs no check, and is taken at once.
So is that of a guest that arrives paused or is being saved, whose source is ending.

To offer the lease back for the old generation would have changed what an offer means on the disks.

## Cost

One more write at a switch that is not clean. A source cannot resume until the destination has given up.
