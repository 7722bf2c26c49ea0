# A304. A drain that is killed just as a migration begins can let another overfill the destination

- **Status:** open
- **Rank:** 4
- **Test:** `test_so_does_one_that_has_yet_to_reach_its_destination` in `tests/libvirt/drain_stories.py`
- **Found by:** the fix of [K774](K774.md)
- **Known issue:** If a drain is killed in the first seconds of a migration, another host's drain can overfill that destination by one guest.

## How it showed

A drain was killed after it had asked libvirtd for a migration, and before the destination had the guest's QEMU. A second drain saw the room as free, and both guests arrived.

## Cause

For those few seconds, only the source's libvirtd knows where the guest is going.

## What was weighed

The turn could be held by the guest's QEMU, but it would then be offered with its other leases, and would stay held if the drain died before the migration. A process that outlives the command dies with its session's scope. Neither was built.
