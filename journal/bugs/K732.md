# K732. A drain that takes over two minutes loses a guest whose destination's libvirtd has crashed

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_that_ends_in_its_migration_runs_again_while_the_next_takes_minutes` in `tests/libvirt/drain_stories.py`; `test_one_that_libvirt_ends_as_it_arrives_is_rescued_there` in `tests/test_libvirt_marks.py`; `Marks.AnArrivalThatEndsKeepsItsLeaseAndIsLostIfItsHostDiesAtAnyStep` in `tools/sim/stories/marks_test.cc`
- **Found by:** a tester of 0.5.0

## How it showed

The destination's libvirtd crashed just after it had taken a guest's leases, which ended the guest. The next guest took 125 s to migrate. The first was never booted, and was in no list.

## Cause

A round of the drain migrated every guest before it looked at any again. By then the time for a boot was over.

## Fix

The start no longer depends on the drain, or on any time. And each guest is followed in a thread of its own, so a paused one is resumed and a stale copy destroyed at once: see [the decision](../following-each-guest.md).

## Cost

The guest starts only on that destination, and waits if that is cordoned. A plain `virsh migrate` to a host that runs `tenure-ha` now gets the same restart. So to resume the source's copy by hand, its lease must first be forgotten there.
