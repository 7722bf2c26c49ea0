# V34. A slow check at the destination strands a migrating guest

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_guest_runs_somewhere_after_its_destinations_check_was_too_slow` in `tests/slow/test_libvirt_long_drains.py`
- **Found by:** a review of the limits in the manual
- **Known issue:** If the image's array stalls at the switch of a migration, or its drain checks take 20 s more than `--drain`, the guest can stay paused at its source and refuse to resume. If it has not run elsewhere, plug one of its leases in again, as docs/libvirt.md describes, and resume it.

## How it showed

In the test, the array stalls once the offer is open. The destination gives up after 30 s, and the source is then told that the lease has moved on.

## Cause

The destination takes the offer before its own check has ended. Once it gives up, nothing shows the source that the guest never ran there.

## Fix

None has been built. Left to try: a destination that never got its grant offers the lease back for the generation that it presented, or takes the offer only once its check has ended. Both change the handover.

## Cost

None yet.
