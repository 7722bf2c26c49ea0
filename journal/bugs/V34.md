# V34. A slow check at the destination strands a migrating guest

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_guest_runs_somewhere_after_its_destinations_check_was_too_slow` in `tests/slow/test_libvirt_long_drains.py`
- **Found by:** a review of the limits in the manual
- **Known issue:** If the image's array stalls at the switch of a migration, or its drain checks take 20 s more than `--drain`, the guest can stay paused at its source and refuse to resume. If it has not run elsewhere, plug one of its leases in again, as docs/reference/libvirt.md describes, and resume it.

## How it showed

In the test, the array stalls once the offer is open. The destination gives up after 30 s, and the source is then told that the lease has moved on.

## Cause

The destination takes the offer before its own check has ended. Once it gives up, nothing shows the source that the guest never ran there.

## Fix

None has been built. Three were weighed against the code.

- Take the offer only once the check has ended. A guest that arrives paused has 2 s to present, which is less than a check. And the check must begin within 5 s of the grant, so a slow one would be needed twice, and the second could still fail.
- Let the destination wait for as long as the array does. If only its own path has failed, the migration then never ends.
- Offer the lease back for the generation that was presented. That would close it, and is left to try. It changes what an offer means on the disks, which daemons of release 0.2.0 also read.

## Cost

None yet.
