# R447. Free huge pages count as room for a guest without libvirt that `tenure-ha` never saw running

- **Status:** open
- **Rank:** 3
- **Test:** `test_huge_pages_are_no_room_for_an_unseen_guest_that_used_none` in `tests/test_rescue_remainders.py`
- **Found by:** a second reader of the changed tests
- **Known issue:** Such a guest can be started on a host whose free memory is all in huge pages. Run `tenure-ha` on every host.

## How it showed

The first steps of [R426](R426.md)'s test still fail.

## Cause

Only `tenure-ha` on the guest's own host notes that it uses no huge page.

## Fix

None was built. `tenure run` could note it.

## Cost

None.
