# V80. A `<shareable/>` disk has no handover lease after a pivot

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_save_just_after_a_shareable_disks_pivot_lacks_no_lease` in `tests/test_libvirt_shareable_disks.py`
- **Found by:** tests of libvirt

## How it showed

After `blockjob --pivot`, `tenure doctor` said that the guest lacked a lease. A migration might then not have drained that disk's array.

## Cause

The lease goes with the old image, and only a resume took it again. It cannot just stay, as the new image may be on another array.

## Fix

The hook takes it once the status shows the pivot. A migration that comes sooner takes it before it begins.

## Cost

The migration of a guest with such a disk first waits for `tenured`, and is refused if that stays away for 30 s.
