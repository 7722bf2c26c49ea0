# S142. A failed run whose lease is a transient guest's UUID frees it during the start

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_and_one_whose_lease_is_the_uuid_of_a_transient_guest` in `tests/test_started_guests.py`
- **Found by:** a tester of the fixes, as a lead

## How it showed

virsh failed while libvirtd was starting such a guest, and the lease was freed.

## Cause

[T1140](T1140.md)'s fix asked about no UUID, which brought [T1082](T1082.md) back for those.

## Fix

Root's run compares a UUID with each QEMU's, so it asks only about one that has none yet. Another user cannot read them, and its script has only asked a service, as in [R100](R100.md).

T1140's hang does not remain for a numeric ID or a UUID with no dashes: `virsh domid` takes neither.

## Cost

None.
