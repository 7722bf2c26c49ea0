# T10. A paused migration or a save in a stall leaves a guest that cannot resume

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_source_that_ends_and_cannot_drain_still_offers` in `tests/test_libvirt_handovers.py`; `test_a_paused_guest_leaves_a_source_that_has_lost_its_array`, `test_a_guest_that_migrates_paused_in_a_long_stall_can_resume`, `test_a_guest_that_is_saved_in_a_stall_can_be_restored` in `tests/libvirt/switch_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

`virsh migrate` of a paused guest exited with 0 while the source could not drain. The lease became free, and the destination could not resume. A `managedsave` in a 10 s stall could not be restored.

## Cause

Since [V2](V2.md), an offer that had not drained 20 s after QEMU ended became a release. The save's hook gave up after 6 s, as the lease showed as held.

## Fix

Once the kernel has ended QEMU's writes, another host's check is as good as the source's, as for a release. So the offer opens 15 s later, and a taker's check begins at most 5 s before its grant. The hook waits for a holder on its own host that has exited.

## Cost

A destination of release 0.2.0 makes no check, so no such offer opens while a live host runs that ([D36](D36.md)). A destination that waited over 5 s for the offer checks for 2 s more. A paused guest that is destroyed on a stalled array frees its leases after 17 s, or 25 s at most.
