# V2. A write that failed at the source lands after the migration

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_an_offer_opens_only_once_the_source_has_drained`, `test_a_destination_drains_too_before_its_guest_runs`, `test_a_guest_resumes_with_no_drain_but_a_waiting_destination_never_runs` in `tests/test_libvirt_handovers.py`; `test_a_write_that_failed_at_the_source_does_not_land_after_the_migration` in `tests/libvirt/late_write_stories.py`
- **Found by:** the history does not say

## How it showed

The image's array stalled during a live migration. A write timed out but stayed queued, the destination ran during the stall, and the write landed among its own. The reproducer and the quick tests failed without the fix.

## Cause

A ward's offer vouched that every write had ended. QEMU's flush covers only the writes that were acknowledged.

## Fix

Both ends drain, side by side (`ward_drains.cc`). Neither check is enough alone.

| Check | Covers | Misses |
| --- | --- | --- |
| The source's, before its offer opens | What its host has yet to deliver | Writes after the pause, as when QEMU has resumed by itself |
| The destination's, from its request until its hold succeeds | Every write that has reached the array, from a source of any release | What the source's host still has |

The destination presents before its check has passed, since the offers of a guest that arrives paused stay open for only 2 s. So the hook refuses early if it cannot reach an image disk.

A resume must work while Tenure's disk on the image's array is lost. After half its wait it keeps the old grant, whose offer never opened. A destination may still be waiting with that generation and older memory, so it is not offered for 60 s. A resume near the end of that time waits it out, or quick retries of a migration would each extend it (`tests/slow/test_libvirt_retries.py`).

A form with no pause was rejected. An error that QEMU passes on to the guest leaves no trace that the lock driver can read, and asking libvirtd would deadlock.

## Cost

A migration stops the guest for one drain check, about 2 s. A resume waits for the rest of its pause's check, for up to 15 s. A guest cannot migrate while either host cannot drain its image disks. A paused guest that is destroyed on a stalled array frees its leases later: see [T10](T10.md).

The disks and the messages are unchanged. A ward's note has more fields at its end, which other releases ignore or leave at their defaults. Between an old host and a new one, only the new one checks.
