# V18. After a failed migration, a source with automatic leases can never resume

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_whose_offers_were_used_up_resumes_only_on_the_operators_word` in `tests/test_libvirt_guards.py`; `test_a_source_whose_offer_was_used_up_resumes_once_its_lease_is_plugged_in` in `tests/libvirt/migration_stories.py`
- **Found by:** the history does not say

## How it showed

The destination used up the offer and never ran the guest. The manual's remedy was refused, and `tenure adopt` said "already protected". The reproducer and the quick test failed without the fix.

## Cause

The ward listed an offer that it had found outdated, and presented it for every later request.

## Fix

The ward no longer lists it, but still remembers it, since libvirt loses its own state if a pause misses the daemon. Plugging in a `<lease>` that the state names now takes all the lost leases afresh, identity leases included.

## Cost

None.
